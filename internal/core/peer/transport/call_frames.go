package transport

import (
	"fmt"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/peer/network"
)

// requestHandler is the handler of a Method, on encoded bodies.
type requestHandler func(from identity.NodeID, body []byte, respond func([]byte, error))

// response is a decoded frameResponse.
type response struct {
	callID uint64
	body   []byte
	err    error // of the handler
}

func encodeRequest(callID uint64, method string, body []byte) []byte {
	frame := codec.AppendUvarint([]byte{frameRequest}, callID)
	return append(codec.AppendBytes(frame, []byte(method)), body...)
}

func encodeResponse(callID uint64, body []byte, err error) []byte {
	if err != nil {
		body = codec.Marshal(errcode.From(err))
	}
	frame := codec.AppendUvarint([]byte{frameResponse}, callID)
	frame = append(codec.AppendBool(frame, err != nil), body...)
	if err := checkFrameSize(frame, network.MaxFrameBytes); err != nil {
		return encodeResponse(callID, nil, err)
	}
	return frame
}

func decodeResponse(encoded []byte) (response, error) {
	reader := codec.NewReader(encoded)
	callID, isError, body := reader.ReadUvarint(), reader.ReadBool(), reader.ReadFixed(reader.Len())
	if !isError {
		return response{callID: callID, body: body}, reader.Err()
	}
	handlerError, err := codec.Unmarshal[errcode.Error](body)
	return response{callID: callID, err: &handlerError}, err
}

// checkFrameSize lets a sender fail one call instead of losing the connection.
func checkFrameSize(frame []byte, limitBytes int) error {
	if len(frame) > limitBytes {
		return fmt.Errorf("call frame of %d bytes exceeds the limit of %d: %w",
			len(frame), limitBytes, errcode.ErrInvalidArgument)
	}
	return nil
}

// serveRequest runs the handler for a frameRequest and passes its response frame to send.
func (t *Transport) serveRequest(from identity.NodeID, encoded []byte, send func(frame []byte)) error {
	reader := codec.NewReader(encoded)
	callID, method, body := reader.ReadUvarint(), reader.ReadBytes(), reader.ReadFixed(reader.Len())
	if err := reader.Err(); err != nil {
		return err
	}
	respond := func(body []byte, err error) { send(encodeResponse(callID, body, err)) }
	if handler := t.handlers[string(method)]; handler != nil {
		handler(from, body, respond)
	} else {
		respond(nil, fmt.Errorf("method %.64q: %w", method, ErrUnknownMethod))
	}
	return nil
}
