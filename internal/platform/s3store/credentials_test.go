package s3store

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/core/storage/objectstore"
	"github.com/churnlog/churnlog/internal/testing/s3test"
)

func TestCredentialsFileAsUsersSaveIt(t *testing.T) {
	const keys = "aws_access_key_id = id\naws_secret_access_key = se/cr+et#=\n"
	for _, content := range []string{
		keys,
		"[default]\n" + keys + "[other]\naws_access_key_id = other\n",
		"\ufeff[production]\r\n\r\n# a comment\r\n" + strings.ReplaceAll(keys, "\n", "  \r\n"),
		"AWS_ACCESS_KEY_ID=\"id\"\nAWS_SECRET_ACCESS_KEY=se/cr+et#=",
	} {
		value, err := parseCredentials([]byte(content))
		require.NoError(t, err, "%q", content)
		require.Equal(t, []string{"id", "se/cr+et#="}, []string{value.AccessKeyID, value.SecretAccessKey}, "%q", content)
	}
	for _, content := range []string{"", "se/cr+et", "aws_secret_access_key = se/cr+et", "[a]\n" + keys + "[b]\n" + keys, strings.ReplaceAll(keys, "\n", "\r")} {
		_, err := parseCredentials([]byte(content))
		require.ErrorContains(t, err, "expected", "%q", content)
		require.NotContains(t, err.Error(), "se/cr+et")
	}
}

func TestDeletedCredentialsFileDeniesRequests(t *testing.T) {
	path := s3test.WriteCredentialsFile(t, "id", "key")
	credentials, err := LoadCredentialsFile(path)
	require.NoError(t, err)
	backend, err := New(startMock(t, http.NotFound), credentials)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	credentials.source.Expire()
	_, err = backend.GetObject(t.Context(), "a", 0, 1)
	require.ErrorIs(t, err, objectstore.ErrDenied)
	require.ErrorContains(t, err, path)
}

func TestRoleCredentialsSignRequests(t *testing.T) {
	// These variables would send the request to another address than that of the mock.
	for _, name := range []string{"AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI"} {
		t.Setenv(name, "")
	}
	metadataService := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/security-credentials/node") {
			fmt.Fprintf(writer, `{"Code": "Success", "AccessKeyID": "role-id", "SecretAccessKey": "key", "Token": "role-token", "Expiration": %q}`,
				time.Now().Add(time.Hour).Format(time.RFC3339))
			return
		}
		_, _ = io.WriteString(writer, "node") // the session token, and the name of the role
	}))
	defer metadataService.Close()
	headers := make(chan http.Header, 1)
	backend, err := New(startMock(t, func(_ http.ResponseWriter, request *http.Request) { headers <- request.Header }), NewRoleCredentials(metadataService.URL))
	require.NoError(t, err)
	require.NoError(t, backend.PutObject(t.Context(), "a", strings.NewReader("x"), 1))
	header := <-headers
	require.Contains(t, header.Get("Authorization"), "Credential=role-id/")
	require.Equal(t, "role-token", header.Get("X-Amz-Security-Token"))
}
