package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/nats-io/nats-server/v2/server"
)

// The login of the system account, which alone may evacuate and remove servers.
const systemUserName, systemPassword = "system", "system"

// jetStreamConfigFormat raises the limits of a stream's inbound queue above what the
// producers can have in flight, so that an overload delays messages and drops none.
const jetStreamConfigFormat = `
server_name: %q
listen: %q
jetstream { store_dir: %q, max_buffered_msgs: 1000000, max_buffered_size: 1GB, %s }
cluster { name: bench, listen: %q, routes: ["nats://%s"], compression: off }
accounts { $SYS { users: [{user: %q, password: %q}] } }
`

func serveJetStream(ctx context.Context, config *serverConfig, isDurable bool) error {
	syncSetting := ""
	if isDurable {
		syncSetting = "sync_interval: always"
	}
	options := &server.Options{NoSigs: true}
	err := options.ProcessConfigString(fmt.Sprintf(jetStreamConfigFormat, config.name, config.clientAddress, config.dataDirectory, syncSetting,
		config.peerAddress, strings.Join(config.peerAddresses, `", "nats://`), systemUserName, systemPassword))
	if err != nil {
		return err
	}
	options.TLSConfig, options.Cluster.TLSConfig = config.tlsConfig.Clone(), config.tlsConfig.Clone()
	instance, err := server.NewServer(options)
	if err != nil {
		return err
	}
	instance.ConfigureLogger()
	instance.Start()
	<-ctx.Done()
	instance.Shutdown()
	return nil
}
