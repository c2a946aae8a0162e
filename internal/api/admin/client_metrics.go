package admin

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// GetMetrics makes one attempt to read the metrics of the node at address. The keys
// are the names of the series, with their labels.
func (c *Client) GetMetrics(ctx context.Context, address string) (map[string]float64, error) {
	request, err := c.encodeRequest(ctx, address, Request{Method: http.MethodGet, Path: "/metrics"})
	if err != nil {
		return nil, fmt.Errorf("encode GET /metrics for %q: %w", address, err)
	}
	request.Header.Set("Accept-Encoding", "identity") // compression would add to the node's CPU time
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, c.wrapConnectionError(address, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("get the metrics of %s: %s", address, response.Status)
	}
	values, lines := map[string]float64{}, bufio.NewScanner(io.LimitReader(response.Body, maxResponseBytes))
	for lines.Scan() {
		line := lines.Text()
		if index := strings.LastIndexByte(line, ' '); index > 0 && line[0] != '#' {
			if values[line[:index]], err = strconv.ParseFloat(line[index+1:], 64); err != nil {
				return nil, fmt.Errorf("parse the metrics of %s: %w", address, err)
			}
		}
	}
	return values, lines.Err()
}
