package client

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Connection sends requests in the order of the calls, without waiting for their responses. One goroutine may send while another receives.
type Connection struct {
	net.Conn
	timeout time.Duration
}

// Dial connects to address and logs in. timeout bounds that, and each later call.
func (e Endpoint) Dial(address string, timeout time.Duration) (*Connection, error) {
	socket, err := net.DialTimeout("tcp", address, timeout)
	if err != nil || e.CAFile == "" {
		return &Connection{socket, timeout}, err
	}
	config, err := e.newTLSConfig()
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	config.ServerName, _, _ = net.SplitHostPort(address) // the dial has parsed it
	c := &Connection{tls.Client(socket, config), timeout}
	switch err = socket.SetDeadline(time.Now().Add(timeout)); {
	case err != nil || e.Certificate != nil:
	case e.Token != "":
		err = c.logIn("OAUTHBEARER", "n,,\x01auth=Bearer "+e.Token+"\x01\x01")
	default:
		err = c.logIn("PLAIN", "\x00"+e.User+"\x00"+e.Password)
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return c, nil
}

func (c *Connection) logIn(mechanism, message string) error {
	if _, err := c.Call(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: mechanism}); err != nil {
		return err
	}
	response, err := c.Call(&kmsg.SASLAuthenticateRequest{Version: 1, SASLAuthBytes: []byte(message)})
	if err != nil {
		return err
	}
	return kerr.ErrorForCode(response.(*kmsg.SASLAuthenticateResponse).ErrorCode)
}

// Send writes request in the version that it has.
func (c *Connection) Send(request kmsg.Request) error {
	if err := c.SetWriteDeadline(time.Now().Add(c.timeout)); err != nil {
		return err
	}
	_, err := c.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("audit")).AppendRequest(nil, request, 0))
	return err
}

// Receive reads the response to request, which must be the oldest one without a response.
func (c *Connection) Receive(request kmsg.Request) (kmsg.Response, error) {
	var length uint32
	if err := errors.Join(c.SetReadDeadline(time.Now().Add(c.timeout)), binary.Read(c, binary.BigEndian, &length)); err != nil {
		return nil, err
	}
	content := make([]byte, length)
	if _, err := io.ReadFull(c, content); err != nil {
		return nil, err
	}
	response, headerBytes := request.ResponseKind(), 4
	if response.IsFlexible() {
		headerBytes++ // the count of tagged fields
	}
	return response, response.ReadFrom(content[min(headerBytes, len(content)):])
}

// Call is Send and Receive.
func (c *Connection) Call(request kmsg.Request) (kmsg.Response, error) {
	if err := c.Send(request); err != nil {
		return nil, err
	}
	return c.Receive(request)
}
