package audit

import (
	"context"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha512"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/test/audit/history"
)

const (
	// rotatedUser gets a new password every few seconds. The subject of each password's grant is the password.
	rotatedUser = "rotated"
	// A change is recorded as the revocation of more passwords than are probed, because a probe can outlast several.
	revokedPasswordCount = 20
	scramSHA512          = 2
)

func formatPassword(number int64) string { return fmt.Sprint("password-", number) }

// startPasswordChanges replaces a password through Kafka's API, while the last ones are tried on every node.
func (r *run) startPasswordChanges(ctx context.Context, writers *workers) error {
	if _, err := r.testbed.createUser(ctx, rotatedUser, "read"); err != nil {
		return err
	}
	var lastNumber atomic.Int64
	r.startProber(writers, r.testbed.endpoint, false, 8*time.Second, func(p *prober) { p.setPassword(lastNumber.Add(1)) })
	writers.start(func(stop context.Context) {
		for sleepRandomly(stop, 300*time.Millisecond) {
			endpoint := r.testbed.endpoint
			endpoint.User, endpoint.Password = rotatedUser, formatPassword(lastNumber.Load()-chooseOne([]int64{0, 0, 1, 2}))
			endpoint.UsesSCRAM = chooseOne([]bool{true, false})
			p := r.newProber(endpoint, false)
			p.nodeIndex, p.expectedErrors = mathrand.IntN(r.NodeCount), []error{kerr.SaslAuthenticationFailed}
			start := r.getTime()
			if _, err := p.getMetadata(inputTopic); err == nil || errors.Is(err, kerr.SaslAuthenticationFailed) {
				access := history.Access{Interval: r.endInterval(start), Subject: endpoint.Password, Node: r.testbed.cluster.Nodes[p.nodeIndex].Name, IsAllowed: err == nil}
				addEvent(r.recorder, fmt.Sprint("password accepted=", access.IsAllowed), &r.history.Accesses, access)
			}
			p.close()
		}
	})
	return nil
}

func (p *prober) setPassword(number int64) {
	salt, iterationCount := []byte(rand.Text()), chooseOne([]int{4096, 8192})
	salted, _ := pbkdf2.Key(sha512.New, formatPassword(number), salt, iterationCount, sha512.Size) // fails only for an invalid length
	request := &kmsg.AlterUserSCRAMCredentialsRequest{Upsertions: []kmsg.AlterUserSCRAMCredentialsRequestUpsertion{{
		Name: rotatedUser, Mechanism: scramSHA512, Iterations: int32(iterationCount), Salt: salt, SaltedPassword: salted,
	}}}
	start := p.run.getTime()
	_, err := sendAttempt(p, request, chooseTimeout(), func(r *kmsg.AlterUserSCRAMCredentialsResponse) int16 { return r.Results[0].ErrorCode })
	grant := history.Grant{Interval: p.run.endInterval(start), Outcome: getOutcome(err)}
	for age := range int64(revokedPasswordCount) {
		grant.Subject, grant.IsAllowed = formatPassword(number-age), age == 0
		addEvent(p.run.recorder, "password grant "+string(grant.Outcome), &p.run.history.Grants, grant)
	}
}
