//go:build linux

package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/platform/auth"
)

var requestFormatter = kmsg.NewRequestFormatter(kmsg.FormatterClientID("node-benchmark"))

// brokerConnection speaks the protocol without a client library, which would need more cores than
// the servers. One goroutine may send while another receives.
type brokerConnection struct {
	socket        net.Conn
	input         *bufio.Reader
	request, body []byte
}

// dialBroker returns a connection that closes when ctx ends. credentials is nil for plaintext.
func dialBroker(ctx context.Context, address string, credentials *auth.Credentials) (*brokerConnection, error) {
	dial := new(net.Dialer).DialContext
	if credentials != nil {
		dial = credentials.DialTLS
	}
	socket, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	c := &brokerConnection{socket: socket, input: bufio.NewReaderSize(socket, 16<<10)}
	if credentials == nil {
		return c, nil
	}
	userName, password := credentials.GetLogin()
	if err := c.exchangeMessages(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"}, &kmsg.SASLHandshakeResponse{Version: 1}); err != nil {
		return nil, err
	}
	login := &kmsg.SASLAuthenticateResponse{Version: 1}
	if err := c.exchangeMessages(&kmsg.SASLAuthenticateRequest{Version: 1, SASLAuthBytes: []byte("\x00" + userName + "\x00" + password)}, login); err != nil {
		return nil, err
	}
	return c, kerr.ErrorForCode(login.ErrorCode)
}

func (c *brokerConnection) exchangeMessages(request kmsg.Request, response kmsg.Response) error {
	if err := c.sendRequest(request); err != nil {
		return err
	}
	return c.receiveResponse(response)
}

func (c *brokerConnection) sendRequest(request kmsg.Request) error {
	c.request = requestFormatter.AppendRequest(c.request[:0], request, 0)
	_, err := c.socket.Write(c.request)
	return err
}

// receiveResponse decodes into response, whose byte slices and strings are valid until the next call.
func (c *brokerConnection) receiveResponse(response kmsg.Response) error {
	prefix, err := c.input.Peek(4)
	if err != nil {
		return err
	}
	frameBytes, headerBytes := len(prefix)+int(binary.BigEndian.Uint32(prefix)), 8
	if response.IsFlexible() {
		headerBytes++ // no tagged fields
	}
	if frameBytes < headerBytes {
		return fmt.Errorf("response of %d bytes is shorter than its header", frameBytes)
	}
	c.body = slices.Grow(c.body[:0], frameBytes)[:frameBytes]
	if _, err := io.ReadFull(c.input, c.body); err != nil {
		return err
	}
	return response.(kmsg.UnsafeReadFrom).UnsafeReadFrom(c.body[headerBytes:])
}
