package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/test/audit/client"
	"github.com/churnlog/churnlog/test/audit/history"
	"github.com/churnlog/churnlog/test/audit/login"
)

// issuedUser has no password.
const issuedUser = "issued"

// newIssuedEndpoint returns an endpoint with a token of issuer, or with a certificate.
func (t *testbed) newIssuedEndpoint(issuer *login.Issuer, isToken bool, user, audience string, expiry time.Time) (endpoint client.Endpoint, err error) {
	if endpoint = (client.Endpoint{Brokers: t.endpoint.Brokers, CAFile: t.endpoint.CAFile}); isToken {
		endpoint.Token = issuer.IssueToken(user, audience, expiry)
	} else {
		endpoint.Certificate, err = issuer.IssueCertificate(user, expiry)
	}
	return endpoint, err
}

// startLoginChecks logs in with valid, expiring and invalid tokens and certificates, while the issuer changes its keys.
func (r *run) startLoginChecks(ctx context.Context, writers *workers) error {
	if err := r.testbed.runCommands(ctx, "user create --no-password --role read "+issuedUser); err != nil {
		return err
	}
	otherIssuer, err := login.Start()
	if err != nil {
		return err
	}
	writers.start(func(stop context.Context) {
		defer otherIssuer.Close()
		for sleepRandomly(stop, 30*time.Second) {
			r.testbed.issuer.AddKey()
		}
	})
	for range 4 {
		writers.start(func(stop context.Context) {
			for sleepRandomly(stop, 200*time.Millisecond) {
				r.probeLogin(stop, otherIssuer)
			}
		})
	}
	return nil
}

func (r *run) probeLogin(stop context.Context, otherIssuer *login.Issuer) {
	issuer, user, audience, isToken, node := r.testbed.issuer, issuedUser, login.Audience, rand.IntN(2) == 0, chooseOne(r.testbed.cluster.Nodes)
	lifetime := chooseOne([]time.Duration{-20 * time.Second, 2 * time.Second, 10 * time.Minute, 10 * time.Minute})
	expiry := time.Now().Add(lifetime).Truncate(time.Second)
	event := history.Login{Node: node.Name, Credential: map[bool]string{true: "token", false: "certificate"}[isToken], Expiry: r.getTime() + time.Until(expiry)}
	switch choice := rand.IntN(12); {
	case choice == 0:
		issuer, event.Defect = otherIssuer, "other issuer"
	case choice == 1:
		user, event.Defect = "nobody", "unknown user"
	case choice == 2 && isToken:
		audience, event.Defect = "other", "other audience"
	}
	endpoint, err := r.testbed.newIssuedEndpoint(issuer, isToken, user, audience, expiry)
	if err != nil {
		r.addViolation("failed-operation", "issue a certificate: %v", err)
		return
	}
	start := r.getTime()
	connection, err := endpoint.Dial(node.KafkaAddress, fetchTimeout)
	if err == nil {
		defer connection.Close()
	}
	for endTime, isFirst := time.Now().Add(5*time.Second), true; time.Now().Before(endTime); start, isFirst = r.getTime(), false {
		if err == nil {
			_, err = connection.Call(&kmsg.MetadataRequest{Version: 4, Topics: []kmsg.MetadataRequestTopic{}})
		}
		event.Interval, event.IsAccepted = r.endInterval(start), err == nil
		if isRefused := errors.Is(err, kerr.SaslAuthenticationFailed) || err != nil && strings.Contains(err.Error(), "remote error: tls"); err == nil || isFirst && isRefused {
			addEvent(r.recorder, event.Credential+map[bool]string{true: " accepted", false: " refused"}[event.IsAccepted], &r.history.Logins, event)
		}
		if err != nil || lifetime > time.Minute || !sleepRandomly(stop, time.Second) {
			return
		}
	}
}
