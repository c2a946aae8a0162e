package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
)

// GetPage returns the body of url, which must belong to the secured cluster of e.
func (e Endpoint) GetPage(ctx context.Context, url string) (string, error) {
	config, err := e.newTLSConfig()
	if err != nil {
		return "", err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	request.SetBasicAuth(e.User, e.Password)
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("GET %s: status %d: %s", url, response.StatusCode, body)
	}
	return string(body), err
}
