package objectstore

import (
	"fmt"
	"net/url"
	"path"
	"strings"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// The schemes of Location.URL.
const (
	SchemeS3        = "s3"
	SchemeDirectory = "file"
)

// maxLocationFieldBytes leaves room for the longest key within the 1,024 bytes that S3 allows.
const maxLocationFieldBytes = 512

// Location names an object store. It contains no credentials.
type Location struct {
	// URL is s3://BUCKET[/PREFIX] or file:///PATH.
	URL string `cbor:"1,keyasint,omitempty" json:"url"`
	// Endpoint is the http:// or https:// address of an S3 service. Empty selects that of AWS in Region.
	Endpoint string `cbor:"2,keyasint,omitempty" json:"endpoint,omitempty"`
	// Region is required for S3.
	Region string `cbor:"3,keyasint,omitempty" json:"region,omitempty"`
}

// Address is the parsed URL of a Location.
type Address struct {
	Scheme string
	// Bucket is empty for SchemeDirectory.
	Bucket string
	// Path is the absolute directory for SchemeDirectory. For SchemeS3 it precedes every key, and is empty or ends with '/'.
	Path string
}

// Validate returns an error that wraps errcode.ErrInvalidArgument unless all fields are well-formed.
func (l Location) Validate() error {
	_, err := l.ParseAddress()
	return err
}

// ParseAddress validates all fields, and returns the parts of URL.
func (l Location) ParseAddress() (Address, error) {
	if fieldBytes := max(len(l.URL), len(l.Endpoint), len(l.Region)); fieldBytes > maxLocationFieldBytes {
		return Address{}, newLocationError("URL, endpoint and region may have %d bytes each, actual %d", maxLocationFieldBytes, fieldBytes)
	}
	parsed, err := parsePlainURL("URL", l.URL)
	if err != nil {
		return Address{}, err
	}
	cleanPath := path.Clean("/" + parsed.Path)
	switch {
	case parsed.Scheme == SchemeDirectory && parsed.Host == "" && cleanPath != "/":
		if l.Endpoint != "" || l.Region != "" {
			return Address{}, newLocationError("an endpoint or region applies only to s3:// URLs, not to %q", l.URL)
		}
		return Address{Scheme: SchemeDirectory, Path: cleanPath}, nil
	case parsed.Scheme == SchemeS3 && parsed.Host != "" && parsed.Port() == "":
		prefix := strings.TrimLeft(cleanPath+"/", "/")
		return Address{Scheme: SchemeS3, Bucket: parsed.Host, Path: prefix}, l.validateService()
	default:
		return Address{}, newLocationError("expected the URL s3://BUCKET/PREFIX or file:///PATH, actual %q", l.URL)
	}
}

func (l Location) validateService() error {
	if l.Region == "" {
		return newLocationError("the URL %q needs a region; most services other than AWS accept us-east-1", l.URL)
	}
	if l.Endpoint == "" {
		return nil
	}
	endpoint, err := parsePlainURL("endpoint", l.Endpoint)
	if err == nil && (endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "") {
		return newLocationError("expected the endpoint https://HOST[:PORT] or http://HOST[:PORT], actual %q", l.Endpoint)
	}
	return err
}

// parsePlainURL omits text from its errors, because it may contain a password.
func parsePlainURL(fieldName, text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	switch {
	case err != nil:
		return nil, newLocationError("the %s is malformed", fieldName)
	case parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "":
		return nil, newLocationError("the %s must not contain credentials, a query or a fragment", fieldName)
	default:
		return parsed, nil
	}
}

func newLocationError(format string, arguments ...any) error {
	return fmt.Errorf("%w: object store: %s", errcode.ErrInvalidArgument, fmt.Sprintf(format, arguments...))
}
