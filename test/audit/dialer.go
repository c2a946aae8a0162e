package audit

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/churnlog/churnlog/internal/tool/devcluster"
)

// The constants of Linux's sock_diag(7). Reading /proc/net/tcp instead takes 10 ms or more per connection.
const (
	netlinkFamily, diagnosticProtocol, diagnosticMessageType = 16, 4, 20
	netlinkHeaderBytes, diagnosticRequestBytes               = 16, 56
	inodePosition                                            = netlinkHeaderBytes + 68
)

// findDialer returns the index of the node that has connected from port to the peer proxy of target.
// It needs no byte of the connection, which may be encrypted.
func findDialer(nodes []*devcluster.Node, target *devcluster.Node, port int) (int, error) {
	if !target.IsRunning() {
		return 0, os.ErrProcessDone
	}
	inode, err := getSocketInode(uint16(port), netip.MustParseAddrPort(target.PeerProxyAddress))
	if err != nil {
		return 0, err
	}
	for index, node := range nodes {
		if process, err := procfs.NewProc(node.GetProcessID()); err == nil {
			if links, _ := process.FileDescriptorTargets(); slices.Contains(links, fmt.Sprintf("socket:[%d]", inode)) {
				return index, nil
			}
		}
	}
	return 0, fmt.Errorf("no node has the port %d", port)
}

// getSocketInode finds the TCP socket that is connected from localPort to remote, on the same IPv4 address.
func getSocketInode(localPort uint16, remote netip.AddrPort) (uint32, error) {
	descriptor, err := syscall.Socket(netlinkFamily, syscall.SOCK_DGRAM, diagnosticProtocol)
	if err != nil {
		return 0, err
	}
	defer syscall.Close(descriptor)
	message := make([]byte, netlinkHeaderBytes+diagnosticRequestBytes)
	binary.NativeEndian.PutUint32(message, uint32(len(message)))
	binary.NativeEndian.PutUint16(message[4:], diagnosticMessageType)
	binary.NativeEndian.PutUint16(message[6:], 1) // NLM_F_REQUEST
	request := message[netlinkHeaderBytes:]       // struct inet_diag_req_v2
	request[0], request[1] = syscall.AF_INET, syscall.IPPROTO_TCP
	binary.BigEndian.PutUint16(request[8:], localPort)
	binary.BigEndian.PutUint16(request[10:], remote.Port())
	copy(request[12:], remote.Addr().AsSlice())
	copy(request[28:], remote.Addr().AsSlice())
	binary.NativeEndian.PutUint64(request[48:], ^uint64(0)) // INET_DIAG_NOCOOKIE
	if _, err := syscall.Write(descriptor, message); err != nil {
		return 0, err
	}
	response := make([]byte, os.Getpagesize())
	if _, err := syscall.Read(descriptor, response); err != nil {
		return 0, err
	}
	if binary.NativeEndian.Uint16(response[4:]) != diagnosticMessageType {
		return 0, fmt.Errorf("no socket is connected from port %d to %v", localPort, remote)
	}
	return binary.NativeEndian.Uint32(response[inodePosition:]), nil
}
