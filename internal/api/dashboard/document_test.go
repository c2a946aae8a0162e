package dashboard

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

func newRequest() *http.Request { return httptest.NewRequest(http.MethodGet, "/", nil) }

func TestCollectionsDoNotGrowWithBrowsers(t *testing.T) {
	for nodeCount, expectedCount := range map[int]int{6: 30, 1000: 6} {
		synctest.Test(t, func(t *testing.T) {
			collectionCount := 0
			document := Document[int]{Now: time.Now, CountNodes: func() int { return nodeCount }, Collect: func(context.Context) (int, error) {
				collectionCount++
				return collectionCount, nil
			}}
			var browsers sync.WaitGroup
			for range 20 {
				browsers.Go(func() {
					for startedAt := time.Now(); time.Since(startedAt) < time.Minute; time.Sleep(70 * time.Millisecond) { // on the virtual clock
						assert.NoError(t, document.WriteResponse(httptest.NewRecorder(), newRequest()))
					}
				})
			}
			browsers.Wait()
			time.Sleep(time.Minute)
			synctest.Wait()
			require.Equal(t, expectedCount, collectionCount)
			require.Nil(t, document.getBody)
		})
	}
}

func TestResponseIsCompressedOnlyOnRequest(t *testing.T) {
	document := Document[string]{Now: time.Now, CountNodes: func() int { return 1 }, Collect: func(context.Context) (string, error) { return "text", nil }}
	plain, compressed, request := httptest.NewRecorder(), httptest.NewRecorder(), newRequest()
	require.NoError(t, document.WriteResponse(plain, request))
	request.Header.Set("Accept-Encoding", "gzip, deflate, br")
	require.NoError(t, document.WriteResponse(compressed, request))

	decompressor, err := gzip.NewReader(compressed.Body)
	require.NoError(t, err)
	for _, decoder := range []*json.Decoder{json.NewDecoder(plain.Body), json.NewDecoder(decompressor)} {
		var actual envelope[string]
		require.NoError(t, decoder.Decode(&actual))
		require.Equal(t, envelope[string]{UnixMillis: actual.UnixMillis, RefreshMillis: 2000, Content: "text"}, actual)
	}
}

func TestTimeoutIsSharedAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		document := Document[int]{Now: time.Now, CountNodes: func() int { return 1 }, Collect: func(ctx context.Context) (int, error) {
			<-ctx.Done()
			return 0, context.Cause(ctx)
		}}
		require.ErrorIs(t, document.WriteResponse(nil, newRequest()), errcode.ErrUnavailable)
		document.Collect = func(context.Context) (int, error) { return 1, nil }
		require.ErrorIs(t, document.WriteResponse(nil, newRequest()), errcode.ErrUnavailable)
		time.Sleep(minRefreshInterval + 1)
		require.NoError(t, document.WriteResponse(httptest.NewRecorder(), newRequest()))
	})
}
