// Package store is an in-memory S3 service with injected faults. It checks no signature.
package store

import (
	"bytes"
	"encoding/xml"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"time"
)

// Bucket is the only bucket.
const Bucket = "audit"

// maxDelay bounds by how long FaultDelay holds a request.
const maxDelay = 15 * time.Second

// Fault is what happens to one request.
type Fault string

// The faults. None loses a write that was acknowledged and read back.
const (
	FaultUnavailable  Fault = "unavailable"
	FaultDenied       Fault = "denied"
	FaultLostResponse Fault = "lost-response"
	FaultCutResponse  Fault = "cut-response"
	// FaultDelay resets the connection at once, and executes the request up to maxDelay later.
	FaultDelay       Fault = "delay"
	FaultCorruptRead Fault = "corrupt-read"
	// FaultCorruptWrite affects only a segment that the store does not have yet.
	FaultCorruptWrite Fault = "corrupt-write"
)

// Faults lists all faults.
var Faults = []Fault{FaultUnavailable, FaultDenied, FaultLostResponse, FaultCutResponse, FaultDelay, FaultCorruptRead, FaultCorruptWrite}

// Store is safe for concurrent use.
type Store struct {
	*httptest.Server

	mutex       sync.Mutex
	objects     map[string][]byte
	faults      []Fault
	probability float64
	counts      map[string]int
}

// Start returns a Store on loopback. The caller must call Close.
func Start() *Store {
	s := &Store{objects: map[string][]byte{}, counts: map[string]int{}}
	s.Server = httptest.NewServer(http.HandlerFunc(s.serveRequest))
	return s
}

// SetFaults gives each later request one of faults, with probability.
func (s *Store) SetFaults(probability float64, faults ...Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.probability, s.faults = probability, faults
}

// GetCounts returns how many segments were written, read and deleted.
func (s *Store) GetCounts() map[string]int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.counts)
}

func (s *Store) drawFault() Fault {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if rand.Float64() >= s.probability {
		return ""
	}
	return s.faults[rand.IntN(len(s.faults))]
}

func (s *Store) serveRequest(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	response, fault := httptest.NewRecorder(), s.drawFault()
	switch fault {
	case FaultUnavailable:
		writeError(response, http.StatusServiceUnavailable, "SlowDown")
	case FaultDenied:
		writeError(response, http.StatusForbidden, "AccessDenied")
	case FaultDelay:
		time.AfterFunc(rand.N(maxDelay), func() { s.executeRequest(response, request, body, fault) })
		panic(http.ErrAbortHandler)
	default:
		s.executeRequest(response, request, body, fault)
	}
	if fault == FaultLostResponse {
		panic(http.ErrAbortHandler)
	}
	maps.Copy(writer.Header(), response.Header())
	writer.WriteHeader(response.Code)
	if fault == FaultCutResponse {
		_, _ = writer.Write(response.Body.Next(response.Body.Len() / 2))
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	}
	_, _ = response.Body.WriteTo(writer)
}

func (s *Store) executeRequest(writer http.ResponseWriter, request *http.Request, body []byte, fault Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := strings.TrimPrefix(strings.TrimPrefix(request.URL.Path, "/"+Bucket), "/")
	content, exists := s.objects[key]
	isSegment := strings.HasSuffix(key, ".segment")
	if isSegment {
		s.counts["segment "+request.Method]++
	}
	switch {
	case request.Method == http.MethodPut:
		if fault == FaultCorruptWrite && isSegment && !exists {
			body = flipBit(body)
		}
		s.objects[key] = body
	case request.Method == http.MethodPost:
		s.deleteObjects(writer, body)
	case key == "":
		s.listObjects(writer, request.URL.Query().Get("prefix"), request.URL.Query().Get("start-after"))
	case !exists:
		writeError(writer, http.StatusNotFound, "NoSuchKey")
	default:
		if fault == FaultCorruptRead && isSegment {
			content = flipBit(content)
		}
		http.ServeContent(writer, request, "", time.Now(), bytes.NewReader(content))
	}
}

func flipBit(content []byte) []byte {
	content = bytes.Clone(content)
	content[rand.IntN(len(content))] ^= 1 << rand.IntN(8)
	return content
}

type object struct {
	Key  string
	Size int
}

func (s *Store) deleteObjects(writer http.ResponseWriter, body []byte) {
	var request struct{ Object []object }
	if xml.Unmarshal(body, &request) != nil {
		writeError(writer, http.StatusBadRequest, "MalformedXML")
		return
	}
	for _, deleted := range request.Object {
		if strings.HasSuffix(deleted.Key, ".segment") {
			s.counts["segment DELETE"]++
		}
		delete(s.objects, deleted.Key)
	}
	type DeleteResult struct{ Deleted []object }
	_ = xml.NewEncoder(writer).Encode(DeleteResult{request.Object})
}

func (s *Store) listObjects(writer http.ResponseWriter, prefix, startAfter string) {
	type ListBucketResult struct{ Contents []object }
	var result ListBucketResult
	for key, content := range s.objects {
		if strings.HasPrefix(key, prefix) && key > startAfter {
			result.Contents = append(result.Contents, object{key, len(content)})
		}
	}
	slices.SortFunc(result.Contents, func(a, b object) int { return strings.Compare(a.Key, b.Key) })
	_ = xml.NewEncoder(writer).Encode(result)
}

func writeError(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	_, _ = io.WriteString(writer, "<Error><Code>"+code+"</Code></Error>")
}
