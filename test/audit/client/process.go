package client

import (
	"bufio"
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxLineBytes = 256 << 20
	closeTimeout = 10 * time.Second
)

//go:embed drivers
var drivers embed.FS

// Process is a Library in a driver program, which runs each session on a thread.
//
// A request is the line "SESSION COMMAND ARGUMENT...", and its response "SESSION ok RESULT..." or
// "SESSION error MESSAGE". A record is "TOPIC,PARTITION,OFFSET,TIMESTAMP,KEY,VALUE,HEADER".
type Process struct {
	name         string
	command      *exec.Cmd
	input        io.WriteCloser
	inputMutex   sync.Mutex
	sessionCount atomic.Int64
	responses    sync.Map // from the session's ID to a chan string
	exited       chan struct{}
}

// StartProcesses starts the drivers of Java and librdkafka with the libraries that `make install-clients`
// put in clientsDirectory. Their sources and logs go to outputDirectory. The caller must close each, also after an error.
func StartProcesses(clientsDirectory, outputDirectory string) (processes []*Process, err error) {
	if err := os.CopyFS(outputDirectory, drivers); err != nil {
		return nil, err
	}
	for _, driver := range [][]string{
		{
			"java", "java", "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-Dorg.slf4j.simpleLogger.showDateTime=true",
			"-cp", filepath.Join(clientsDirectory, "java", "*"), filepath.Join(outputDirectory, "drivers", "AuditDriver.java"),
		},
		{"librdkafka", filepath.Join(clientsDirectory, "conda", "bin", "python"), filepath.Join(outputDirectory, "drivers", "audit_driver.py")},
	} {
		process, err := startProcess(driver[0], exec.Command(driver[1], driver[2:]...), outputDirectory)
		if err != nil {
			return processes, fmt.Errorf("start the driver of %s: %w", driver[0], err)
		}
		processes = append(processes, process)
	}
	return processes, nil
}

func startProcess(name string, command *exec.Cmd, outputDirectory string) (*Process, error) {
	logFile, err := os.Create(filepath.Join(outputDirectory, name+".log"))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stderr = logFile
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, err
	}
	p := &Process{name: name, command: command, input: input, exited: make(chan struct{})}
	go p.dispatchResponses(output)
	return p, nil
}

func (p *Process) dispatchResponses(output io.Reader) {
	defer close(p.exited)
	scanner := bufio.NewScanner(output)
	scanner.Buffer(nil, maxLineBytes)
	for scanner.Scan() {
		sessionID, response, _ := strings.Cut(scanner.Text(), " ")
		if responses, exists := p.responses.LoadAndDelete(sessionID); exists {
			responses.(chan string) <- response
		}
	}
}

// Close kills the driver.
func (p *Process) Close() {
	_ = p.command.Process.Kill() // fails only if it has exited
	_ = p.command.Wait()         // reports the signal
}

// GetName implements Library.
func (p *Process) GetName() string { return p.name }

// Open implements Library.
func (p *Process) Open(ctx context.Context, options Options) (Session, error) {
	session := &processSession{process: p, id: strconv.FormatInt(p.sessionCount.Add(1), 10)}
	_, err := session.call(ctx, "open", strings.Join([]string{
		strings.Join(options.Brokers, ";"), options.CAFile, options.User, options.Password, options.Compression, options.TransactionalID,
		fmt.Sprint(options.TransactionTimeout.Milliseconds()), options.Topic, fmt.Sprint(options.PartitionCount), options.Group, fmt.Sprint(options.IsReadCommitted),
		fmt.Sprint(options.IsUnsequenced), options.Zone, fmt.Sprint(options.UsesConsumerProtocol), fmt.Sprint(options.ListsTopics),
	}, ","))
	if err != nil {
		session.Close()
		return nil, err
	}
	return session, nil
}

type processSession struct {
	process *Process
	id      string
	// hasUnansweredCall is set once a response could be mistaken for that of a later call.
	hasUnansweredCall bool
}

func (s *processSession) call(ctx context.Context, words ...string) ([]string, error) {
	responses := make(chan string, 1)
	s.process.responses.Store(s.id, responses)
	s.process.inputMutex.Lock()
	_, err := fmt.Fprintln(s.process.input, s.id, strings.Join(words, " "))
	s.process.inputMutex.Unlock()
	if err != nil {
		return nil, err
	}
	if s.hasUnansweredCall {
		return nil, errors.New("an earlier call of the session has no response")
	}
	select {
	case response := <-responses:
		if message, isError := strings.CutPrefix(response, "error "); isError {
			return nil, errors.New(message)
		}
		return strings.Fields(response)[1:], nil
	case <-s.process.exited:
		return nil, fmt.Errorf("the driver of %s has exited", s.process.name)
	case <-ctx.Done():
		s.hasUnansweredCall = true
		return nil, ctx.Err()
	}
}

func (s *processSession) Send(ctx context.Context, records []Record) []Result {
	words := []string{"send"}
	for _, r := range records {
		words = append(words, fmt.Sprintf("%s,%d,0,%d,%s,%s,%s", r.Topic, r.Partition, r.Timestamp, r.Key, r.Value, r.Header))
	}
	offsets, err := s.call(ctx, words...)
	results := make([]Result, len(records))
	for index := range results {
		if results[index].Err = err; err == nil {
			var parseErr error
			if results[index].Offset, parseErr = strconv.ParseInt(offsets[index], 10, 64); parseErr != nil {
				results[index].Err = errors.New(offsets[index])
			}
		}
	}
	return results
}

func (s *processSession) Poll(ctx context.Context) ([]Record, error) {
	words, err := s.call(ctx, "poll")
	records := make([]Record, len(words))
	for index, word := range words {
		fields, r := strings.Split(word, ","), &records[index]
		if len(fields) != 7 {
			return nil, fmt.Errorf("the record %q has %d fields, expected 7", word, len(fields))
		}
		if _, err := fmt.Sscan(strings.Join(fields[1:4], " "), &r.Partition, &r.Offset, &r.Timestamp); err != nil {
			return nil, fmt.Errorf("parse the record %q: %w", word, err)
		}
		r.Topic, r.Key, r.Value, r.Header = fields[0], fields[4], fields[5], fields[6]
	}
	return records, err
}

func (s *processSession) runCommand(ctx context.Context, command string) error {
	_, err := s.call(ctx, command)
	return err
}

func (s *processSession) CommitOffsets(ctx context.Context) error {
	return s.runCommand(ctx, "commit-offsets")
}

func (s *processSession) BeginTransaction(ctx context.Context) error {
	return s.runCommand(ctx, "begin")
}

func (s *processSession) CommitTransaction(ctx context.Context) error {
	return s.runCommand(ctx, "commit")
}

func (s *processSession) AbortTransaction(ctx context.Context) error {
	return s.runCommand(ctx, "abort")
}

func (s *processSession) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	_ = s.runCommand(ctx, "close") // the driver closes the session after its current call
}
