package kafka

import (
	"encoding/binary"
	"errors"
	"net"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func prepareSASLHandshake(c *connection, received *call, request kmsg.Request) {
	c.answerCall(received, c.login.startExchange(request.(*kmsg.SASLHandshakeRequest)))
}

func prepareSASLAuthenticate(c *connection, received *call, request kmsg.Request) {
	if response, err := c.login.continueExchange(c.readContext, c.reader, request.(*kmsg.SASLAuthenticateRequest)); err != nil {
		received.fail(err)
	} else {
		c.answerCall(received, response)
	}
}

// prepareMessage prepares the request or the raw token in a frame. The reply to a token has no error
// code, so only the end of the connection reports its failure.
func (c *connection) prepareMessage(received *call, message []byte) error {
	switch isRawToken, err := c.login.countFrame(); {
	case err != nil:
		return err
	case !isRawToken:
		return c.prepareRequest(received, message)
	}
	reply := c.login.answerToken(c.readContext, c.reader, message)
	received.key = kmsg.SASLAuthenticate
	received.respond = func() error {
		return errors.Join(c.output.Flush(), c.output.WriteParts(net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(len(reply))), reply}))
	}
	return c.login.failure
}

// answerCall completes a call whose response is known on the reader.
func (c *connection) answerCall(received *call, response kmsg.Response) {
	received.respond = func() error { return c.output.WriteResponse(received.header, response) }
}

// fail closes the connection with err once the earlier calls are answered.
func (c *call) fail(err error) { c.respond = func() error { return err } }
