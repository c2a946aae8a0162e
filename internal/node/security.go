package node

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/base/sched"
	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/tcpnet"
)

// loadSecret sets n.authenticator and returns the security of peer connections. Both are
// nil without a secret file.
func (n *node) loadSecret() (tcpnet.Security, error) {
	if n.config.SecretFile == "" {
		return nil, nil
	}
	keyring, err := auth.OpenKeyring(auth.KeyringConfig{
		SecretFile:      n.config.SecretFile,
		CertificateFile: n.config.CertificateFile,
		KeyFile:         n.config.KeyFile,
		ClientCAFile:    n.config.ClientCAFile,
		Tokens:          n.config.Tokens,
		GetTime:         n.getClusterTime,
		IsTimePending:   func() bool { return n.core.Clock.IsAgreementPending() },
		Hosts:           n.config.listHosts(),
		Logger:          n.config.Logger,
	})
	if err != nil {
		return nil, err
	}
	n.authenticator = auth.NewAuthenticator(keyring, userDirectory{n})
	return keyring, nil
}

// getClusterTime needs a core that has started.
func (n *node) getClusterTime() (now time.Time, isAgreed bool) {
	if now = n.core.Clock.GetAgreedTime(); now.IsZero() {
		return n.core.Clock.Now(), false
	}
	return now, true
}

// listHosts returns the hosts of the node's listen and advertised addresses.
func (c *Config) listHosts() []string {
	var hosts []string
	for _, listener := range c.listEndpoints() {
		for _, address := range []string{listener.listenAddress, *listener.advertisedAddress} {
			if host, _, _ := net.SplitHostPort(address); !isWildcard(host) && !slices.Contains(hosts, host) {
				hosts = append(hosts, host)
			}
		}
	}
	return hosts
}

// userDirectory implements auth.Directory with the metadata of a node whose core has started.
type userDirectory struct{ node *node }

func (d userDirectory) GetClusterID() identity.ClusterID {
	if view := d.node.core.Agent.GetView(); view != nil {
		return view.GetInitialClusterID()
	}
	return identity.ClusterID{}
}

func (d userDirectory) GetUser(name string) (account.User, bool) { return d.node.core.GetUser(name) }

func (d userDirectory) GetACLs() *acl.Table { return d.node.core.GetACLs() }

func (d userDirectory) SyncUsers(ctx context.Context) error {
	_, err := sched.Await(ctx, d.node.loop, d.node.core.Agent.SyncUsers)
	return err
}
