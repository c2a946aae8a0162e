//go:build clients

package clients

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/churnlog/churnlog/internal/api/admin"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/platform/auth"
)

// streamsTeam is a restricted user with its own Streams application, all of whose resources start with its name.
type streamsTeam struct {
	t       *testing.T
	testbed *testbed
	name    string
	client  *kgo.Client
	// stopApplication waits for the orderly exit of the application. applicationContext ends with any exit.
	stopApplication    func()
	applicationContext context.Context
	// expected and actual have the latest value of each key in the output.
	expected, actual map[string]string
	roundCount       int
}

func newStreamsTeam(ctx context.Context, t *testing.T, testbed *testbed, name string) *streamsTeam {
	_, err := testbed.admin.CreateUser(ctx, admin.CreateUserRequest{Name: name, Role: account.RoleRestricted.String(), Password: testbed.login.password})
	require.NoError(t, err)
	for _, resourceType := range []acl.ResourceType{acl.Topic, acl.Group} {
		require.NoError(t, testbed.admin.CreateACLs(ctx, []acl.Rule{{User: name, ResourceType: resourceType, IsPrefix: true, Name: name + "-", Operation: acl.All}}))
	}
	credentials, err := auth.LoadUserCredentials(name, testbed.login.password, testbed.login.caFile)
	require.NoError(t, err)
	client, err := kgo.NewClient(append(credentials.ListKafkaOptions(), kgo.SeedBrokers(testbed.cluster.ListKafkaAddresses()...))...)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	created, err := kadm.NewClient(client).CreateTopics(ctx, 3, -1, nil, name+"-events", name+"-maxima")
	require.NoError(t, err)
	require.NoError(t, created.Error())
	client.AddConsumeTopics(name + "-maxima")
	team := &streamsTeam{t: t, testbed: testbed, name: name, client: client, expected: map[string]string{}, actual: map[string]string{}}
	team.startApplication(ctx)
	return team
}

func (s *streamsTeam) startApplication(ctx context.Context) {
	client, login, directory := javaClient, s.testbed.login, s.testbed.config.OutputDirectory
	client.Name, login.user = s.name, s.name
	client.command = slices.Concat(client.command[:len(client.command)-1], []string{"-Djava.io.tmpdir=" + directory, "StreamsDriver"})
	command := s.testbed.newDriverCommand(ctx, client, "run")
	log, err := os.OpenFile(filepath.Join(directory, s.name+".streams.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	require.NoError(s.t, err)
	defer log.Close()
	command.Env, command.Stderr = append(command.Env, append(login.listVariables(), "STATE_DIRECTORY="+directory)...), log
	input, err := command.StdinPipe()
	require.NoError(s.t, err)
	require.NoError(s.t, command.Start())
	applicationContext, cancel := context.WithCancelCause(ctx)
	s.testbed.drivers.Go(func() { cancel(errors.Join(fmt.Errorf("the application of %s has exited", s.name), command.Wait())) })
	s.applicationContext, s.stopApplication = applicationContext, func() {
		require.NoError(s.t, input.Close())
		<-applicationContext.Done()
		require.True(s.t, command.ProcessState.Success())
	}
}

// produceRound raises the value of every third key, and sends the others a value that only a lost state would accept.
func (s *streamsTeam) produceRound() {
	s.roundCount++
	var records []*kgo.Record
	for index := range 30 {
		key, value := fmt.Sprint(index), "0"
		if s.roundCount == 1 || index%3 == 0 {
			value = fmt.Sprint(s.roundCount, s.name)
			s.expected["table-"+key], s.expected["window-"+key] = value, value
		}
		records = append(records, &kgo.Record{Topic: s.name + "-events", Key: []byte(key), Value: []byte(value)})
	}
	require.NoError(s.t, s.client.ProduceSync(s.applicationContext, records...).FirstErr())
}

func (s *streamsTeam) waitForOutput() {
	for !maps.Equal(s.expected, s.actual) {
		fetches := s.client.PollFetches(s.applicationContext)
		require.NoError(s.t, context.Cause(s.applicationContext), "expected %v, actual %v", s.expected, s.actual)
		for record := range fetches.RecordsAll() {
			require.NotEqual(s.t, "0", string(record.Value), "the state of %s was lost", record.Key)
			s.actual[string(record.Key)] = string(record.Value)
		}
	}
}

// startFlood appends as fast as the team's quota allows. The result ends that, and checks the rate.
func (s *streamsTeam) startFlood(ctx context.Context) (stop func()) {
	const bytesPerSecond, valueBytes = 2 << 20, 100_000
	entity := admin.QuotaEntity{User: s.name, ClientID: "flood"}
	require.NoError(s.t, s.testbed.admin.ChangeQuotas(ctx, admin.Quota{QuotaEntity: entity, ProducerByteRate: new(int64(bytesPerSecond))}))
	_, err := kadm.NewClient(s.client).CreateTopic(ctx, 1, -1, nil, s.name+"-bulk")
	require.NoError(s.t, err)
	client, err := kgo.NewClient(append(s.client.Opts(),
		kgo.ClientID(entity.ClientID), kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.MaxBufferedRecords(50))...)
	require.NoError(s.t, err)
	floodContext, cancel := context.WithCancel(ctx)
	var flooding sync.WaitGroup
	var appendedBytes atomic.Int64
	startTime := time.Now()
	flooding.Go(func() {
		defer client.Close()
		for floodContext.Err() == nil {
			client.Produce(floodContext, &kgo.Record{Topic: s.name + "-bulk", Value: make([]byte, valueBytes)}, func(_ *kgo.Record, err error) {
				if floodContext.Err() == nil && assert.NoError(s.t, err) {
					appendedBytes.Add(valueBytes)
				}
			})
		}
	})
	return func() {
		cancel()
		flooding.Wait()
		rate := float64(appendedBytes.Load()) / time.Since(startTime).Seconds()
		s.t.Logf("the flood had %.0f bytes/s at a quota of %d", rate, bytesPerSecond)
		require.Positive(s.t, rate)
		require.Less(s.t, rate, 2.0*bytesPerSecond, "each new leader grants only one burst")
	}
}

func (s *streamsTeam) requireIsolation(ctx context.Context, other string) {
	client := kadm.NewClient(s.client)
	topics, err := client.ListTopics(ctx)
	require.NoError(s.t, err)
	groups, err := client.ListGroups(ctx)
	require.NoError(s.t, err)
	require.GreaterOrEqual(s.t, len(topics), 5, "the application has a repartition topic and two changelogs")
	require.Equal(s.t, []string{s.name + "-application"}, groups.Groups())
	for name := range topics {
		require.True(s.t, strings.HasPrefix(name, s.name+"-"), name)
	}
	require.ErrorIs(s.t, s.client.ProduceSync(ctx, &kgo.Record{Topic: other + "-events"}).FirstErr(), kerr.TopicAuthorizationFailed)
	_, err = client.DeleteTopic(ctx, other+"-events")
	require.ErrorIs(s.t, err, kerr.TopicAuthorizationFailed)
	_, err = client.FetchOffsets(ctx, other+"-application")
	require.ErrorIs(s.t, err, kerr.GroupAuthorizationFailed)
	altered, err := client.AlterClientQuotas(ctx, []kadm.AlterClientQuotaEntry{{
		Entity: kadm.ClientQuotaEntity{{Type: "user", Name: &other}}, Ops: []kadm.AlterClientQuotaOp{{Key: "producer_byte_rate", Value: 1}},
	}})
	require.NoError(s.t, err)
	require.ErrorIs(s.t, altered[0].Err, kerr.ClusterAuthorizationFailed)
}

func TestClientsOfTwoTeamsRunStreamsWithoutAdmin(t *testing.T) {
	t.Parallel()
	testbed, err := startTestbed(t.Context(), newTestConfig(t, "SCRAM-SHA-512"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, testbed.close()) })
	ctx, cancel := context.WithTimeout(t.Context(), 3*stepTimeout)
	defer cancel()
	teams := []*streamsTeam{newStreamsTeam(ctx, t, testbed, "billing"), newStreamsTeam(ctx, t, testbed, "shipping")}
	defer teams[0].startFlood(ctx)()
	rebuilder, nodes := &run{testbed: testbed}, testbed.cluster.Nodes
	for _, disturb := range []func(){
		func() {},
		func() { require.NoError(t, rebuilder.rebuildNode(ctx, nodes[0])) },
		func() {
			for _, node := range nodes {
				node.Kill()
			}
			require.NoError(t, testbed.cluster.Start(ctx))
		},
		func() {
			for _, team := range teams {
				team.stopApplication()
				team.startApplication(ctx)
			}
			require.NoError(t, rebuilder.rebuildNode(ctx, nodes[1]))
		},
	} {
		for _, step := range []func(*streamsTeam){(*streamsTeam).produceRound, nil, (*streamsTeam).produceRound, (*streamsTeam).waitForOutput} {
			if step == nil {
				disturb()
				continue
			}
			step(teams[0])
			step(teams[1])
		}
	}
	teams[0].requireIsolation(ctx, teams[1].name)
	teams[1].requireIsolation(ctx, teams[0].name)
}
