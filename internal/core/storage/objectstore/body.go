package objectstore

import "io"

// NewBody returns a result for Backend.GetObject. It passes every error of reader, except io.EOF, through classifyError.
func NewBody(reader io.Reader, closer io.Closer, classifyError func(error) error) io.ReadCloser {
	return classifiedBody{reader, closer, classifyError}
}

type classifiedBody struct {
	reader io.Reader
	io.Closer
	classifyError func(error) error
}

func (b classifiedBody) Read(buffer []byte) (int, error) {
	readBytes, err := b.reader.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // a wrapped io.EOF is a failure, not the end
		err = b.classifyError(err)
	}
	return readBytes, err
}
