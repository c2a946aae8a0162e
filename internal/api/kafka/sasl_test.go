package kafka

import (
	"bufio"
	"encoding/json"
	"io"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/churnlog/churnlog/internal/api/kafka/wire"
	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

// securedHarness has the users of authtest.NewDirectory.
type securedHarness struct {
	*harness
	users       *authtest.Directory
	credentials *auth.Credentials
}

func newSecuredHarness(t testing.TB, config Config) securedHarness {
	secretFile, users := authtest.GenerateSecretFile(t), authtest.NewDirectory(t)
	config.Authenticator = auth.NewAuthenticator(authtest.OpenKeyring(t, secretFile), users)
	return securedHarness{newHarness(t, config), users, authtest.LoadUser(t, secretFile, "admin", authtest.Password)}
}

func (h securedHarness) connectTLS() *rawClient {
	socket, err := h.credentials.DialTLS(h.t.Context(), "tcp", h.address)
	require.NoError(h.t, err)
	h.t.Cleanup(func() { socket.Close() })
	require.NoError(h.t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return &rawClient{t: h.t, socket: socket.(tcpSocket), input: bufio.NewReader(socket)}
}

func newPlainRequest(userName, password string) *kmsg.SASLAuthenticateRequest {
	return &kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: []byte("\x00" + userName + "\x00" + password)}
}

func (c *rawClient) selectMechanism(version int16, mechanism string) (errorCode int16) {
	return c.callAPI(&kmsg.SASLHandshakeRequest{Version: version, Mechanism: mechanism}).(*kmsg.SASLHandshakeResponse).ErrorCode
}

func (c *rawClient) sendPassword(userName, password string) (errorCode int16) {
	return c.callAPI(newPlainRequest(userName, password)).(*kmsg.SASLAuthenticateResponse).ErrorCode
}

func (c *rawClient) requireReadError(expected error) {
	c.t.Helper()
	_, err := c.input.ReadByte()
	require.ErrorIs(c.t, err, expected)
}

func (h securedHarness) logIn(userName string) *rawClient {
	client := h.connectTLS()
	requireCode(h.t, nil, client.selectMechanism(1, "PLAIN"))
	requireCode(h.t, nil, client.sendPassword(userName, authtest.Password))
	return client
}

func TestClientProducesWithEveryMechanismAndHandshakeVersion(t *testing.T) {
	user := scram.Auth{User: "write", Pass: authtest.Password}
	for _, version := range listVersions(kmsg.SASLHandshake) {
		h := newSecuredHarness(t, Config{})
		h.createTopic("events", 1)
		h.server.mutex.Lock()
		h.server.findAPI(kmsg.SASLHandshake).maxVersion = version // franz-go has no option for this version
		h.server.mutex.Unlock()
		for _, mechanism := range []sasl.Mechanism{user.AsSha256Mechanism(), user.AsSha512Mechanism(), plain.Auth{User: user.User, Pass: user.Pass}.AsMechanism()} {
			client := h.newClient(kgo.Dialer(h.credentials.DialTLS), kgo.SASL(mechanism))
			require.NoError(t, client.ProduceSync(newTestContext(t), &kgo.Record{Topic: "events"}).FirstErr(), "%s version %d", mechanism.Name(), version)
		}
		require.Equal(t, version == 0, h.server.findAPI(kmsg.SASLAuthenticate).requestCount.Load() == 0, "only raw tokens were sent")
	}
}

func TestEveryAPIButTheLoginRequiresALogin(t *testing.T) {
	h := newSecuredHarness(t, Config{})
	for _, request := range listPopulatedRequests() {
		if key := kmsg.Key(request.Key()); key != kmsg.ApiVersions && key != kmsg.SASLHandshake && key != kmsg.SASLAuthenticate {
			client := h.connectTLS()
			requireCode(t, nil, client.selectMechanism(1, "PLAIN"))
			client.sendRequest(request)
			client.requireReadError(io.EOF)
			require.Zero(t, h.server.findAPI(key).requestCount.Load(), key.Name())
		}
	}
}

func getMinRole(api *api) account.Role {
	if !api.requiresLogin() {
		return account.RoleNone
	}
	return api.permission.GetMinRole()
}

// An API that is added requires the role admin until it is listed here.
func TestOnlyListedAPIsAreOpenToLowerRoles(t *testing.T) {
	allowedKeys := map[account.Role][]kmsg.Key{
		account.RoleNone:       {kmsg.ApiVersions, kmsg.SASLHandshake, kmsg.SASLAuthenticate},
		account.RoleRestricted: {kmsg.DescribeCluster},
		account.RoleMonitor: {
			kmsg.ListOffsets, kmsg.Metadata, kmsg.OffsetForLeaderEpoch, kmsg.DescribeConfigs, kmsg.DescribeLogDirs,
			kmsg.DescribeQuorum, kmsg.ListPartitionReassignments, kmsg.FindCoordinator, kmsg.OffsetFetch, kmsg.ListGroups, kmsg.DescribeGroups, kmsg.ConsumerGroupDescribe, kmsg.DescribeTransactions, kmsg.ListTransactions,
		},
		account.RoleRead:  {kmsg.Fetch, kmsg.JoinGroup, kmsg.SyncGroup, kmsg.Heartbeat, kmsg.LeaveGroup, kmsg.OffsetCommit, kmsg.ConsumerGroupHeartbeat, kmsg.DescribeProducers},
		account.RoleWrite: {kmsg.Produce, kmsg.InitProducerID, kmsg.AddPartitionsToTxn, kmsg.AddOffsetsToTxn, kmsg.TxnOffsetCommit, kmsg.EndTxn},
	}
	for _, api := range listAPIs() {
		if minRole := getMinRole(api); minRole != account.RoleAdmin {
			require.Contains(t, allowedKeys[minRole], api.key, api.key.Name())
		}
	}
}

func TestEveryAPIRefusesLowerRolesWithoutEffect(t *testing.T) {
	h := newSecuredHarness(t, Config{})
	h.createTopic("events", 1)
	view, errorCodePattern := h.cluster.GetView(), regexp.MustCompile(`"ErrorCode":(-?\d+)`)
	for _, role := range []account.Role{account.RoleMonitor, account.RoleRead, account.RoleWrite} {
		client := h.logIn(role.String())
		for _, request := range listPopulatedRequests() {
			if role.Includes(getMinRole(h.server.findAPI(kmsg.Key(request.Key())))) {
				continue
			}
			if produce, isProduce := request.(*kmsg.ProduceRequest); isProduce {
				request = newProduceRequest("events", newSizedBatch(1))
				request.SetVersion(produce.Version)
			}
			var response any = client.callAPI(request)
			if fetched, isFetch := response.(*kmsg.FetchResponse); isFetch {
				response = fetched.Topics // the top-level code is that of the fetch session
			}
			if added, isAdd := response.(*kmsg.AddPartitionsToTxnResponse); isAdd {
				response = added.Topics // only later versions have a top-level code
			}
			encoded, err := json.Marshal(response)
			require.NoError(t, err)
			matches := errorCodePattern.FindAllStringSubmatch(string(encoded), -1)
			require.NotEmpty(t, matches, "%T version %d", request, request.GetVersion())
			for _, match := range matches {
				code, _ := strconv.Atoi(match[1])
				require.ErrorContains(t, kerr.ErrorForCode(int16(code)), "AUTHORIZATION_FAILED", "%T version %d", request, request.GetVersion())
			}
		}
	}
	reader, unacknowledged := h.logIn("read"), newProduceRequest("events", newSizedBatch(1))
	unacknowledged.Acks = 0
	reader.sendRequest(unacknowledged)
	reader.requireReadError(io.EOF)

	require.Same(t, view, h.cluster.GetView())
	require.Zero(t, h.logIn("write").produceBatch("events", newSizedBatch(512<<10)).BaseOffset)
}

func TestFailedLoginEndsConnection(t *testing.T) {
	h := newSecuredHarness(t, Config{})
	for name, misbehave := range map[string]func(*rawClient){
		"wrong password": func(c *rawClient) {
			requireCode(c.t, kerr.IllegalSaslState, c.sendPassword("read", authtest.Password))
			requireCode(c.t, kerr.UnsupportedSaslMechanism, c.selectMechanism(1, "GSSAPI"))
			requireCode(c.t, nil, c.selectMechanism(1, "PLAIN"))
			requireCode(c.t, kerr.SaslAuthenticationFailed, c.sendPassword("read", "wrong password"))
		},
		"wrong password in a raw token": func(c *rawClient) {
			requireCode(c.t, nil, c.selectMechanism(0, "PLAIN"))
			c.sendBytes(addSizePrefix(newPlainRequest("read", "wrong password").SASLAuthBytes))
		},
		"large request": func(c *rawClient) {
			c.sendBytes(addSizePrefix(make([]byte, maxLoginRequestBytes+1))[:wire.SizePrefixBytes])
		},
		"too many requests": func(c *rawClient) {
			for range maxLoginRequestCount {
				c.callAPI(kmsg.NewPtrApiVersionsRequest())
			}
			c.sendRequest(kmsg.NewPtrApiVersionsRequest())
		},
	} {
		t.Run(name, func(t *testing.T) {
			client := h.connectTLS()
			client.t = t
			misbehave(client)
			client.requireReadError(io.EOF)
		})
	}
}

func TestConnectionCannotChangeItsUser(t *testing.T) {
	for _, client := range []*rawClient{newSecuredHarness(t, Config{}).logIn("read"), newHarness(t, Config{}).connect()} {
		requireCode(t, kerr.IllegalSaslState, client.selectMechanism(1, "PLAIN"))
		requireCode(t, kerr.IllegalSaslState, client.sendPassword("admin", authtest.Password))
	}
}

func TestTLSDisconnectIsAResetIfTheClientShouldRetry(t *testing.T) {
	h := newSecuredHarness(t, Config{})
	h.users.SetSyncError(errcode.ErrUnavailable)
	unconfirmed, authenticated := h.connectTLS(), h.logIn("read")
	requireCode(t, nil, unconfirmed.selectMechanism(1, "PLAIN"))
	unconfirmed.sendRequest(newPlainRequest("new", authtest.Password))
	unconfirmed.requireReadError(syscall.ECONNRESET)
	require.NoError(t, h.server.Shutdown(newTestContext(t)))
	authenticated.requireReadError(syscall.ECONNRESET)
}

func TestDeletingUserEndsOnlyItsConnections(t *testing.T) {
	h := newSecuredHarness(t, Config{})
	deleted, other := h.logIn("read"), h.logIn("write")
	h.users.DeleteUser("read")
	require.NoError(t, h.users.SyncUsers(t.Context()))
	deleted.requireClosed()
	require.NotEmpty(t, other.callAPI(kmsg.NewPtrMetadataRequest()).(*kmsg.MetadataResponse).Brokers)
}
