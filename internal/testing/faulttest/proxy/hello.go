package proxy

import (
	"encoding/binary"
	"io"

	"github.com/fxamacker/cbor/v2"
)

// ReadAdminAddress returns the admin address in the hello of an unencrypted peer connection, which may be empty. See docs/formats.md.
func ReadAdminAddress(input io.Reader) (string, error) {
	var prefix struct {
		FrameHeader [12]byte
		Magic       [8]byte
	}
	var hello struct {
		Addresses struct {
			Admin string `cbor:"3,keyasint"`
		} `cbor:"5,keyasint"`
	}
	if err := binary.Read(input, binary.LittleEndian, &prefix); err != nil {
		return "", err
	}
	err := cbor.NewDecoder(input).Decode(&hello)
	return hello.Addresses.Admin, err
}
