package cli

import (
	"fmt"
	"os"

	"github.com/spf13/pflag"

	"github.com/churnlog/churnlog/internal/platform/auth"
)

// credentialOptions holds the flags with which a command connects to a secured cluster.
type credentialOptions struct {
	secretFile                          string
	userName, password, passwordFile    string
	certificateFile, keyFile, tokenFile string
	caFile                              string
}

func (o *credentialOptions) addCredentialFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.secretFile, "secret-file", "", "`file` with the secret of a secured cluster, which has the role admin")
	flags.StringVar(&o.userName, "user", "", "`name` of a user of a secured cluster; overrides --secret-file")
	flags.StringVar(&o.passwordFile, "password-file", "", "`file` with the password of --user; overrides --password")
	flags.StringVar(&o.password, "password", "", "`password` of --user; set CHURNLOG_PASSWORD, because other processes can read a command line")
	flags.StringVar(&o.certificateFile, "client-cert-file", "", "PEM `file` with the client certificate of a user; overrides --secret-file")
	flags.StringVar(&o.keyFile, "client-key-file", "", "PEM `file` with the key of --client-cert-file")
	flags.StringVar(&o.tokenFile, "token-file", "", "`file` with the bearer token of a user, reread for each login; overrides --secret-file")
	flags.StringVar(&o.caFile, "ca-file", "", "`file` with the CA certificates that a user trusts (default: those of the system)")
}

func (o *credentialOptions) hasPasswordWithoutUser() bool {
	return o.userName == "" && (o.password != "" || o.passwordFile != "")
}

// loadCredentials returns nil if the flags select plaintext.
func (o *credentialOptions) loadCredentials() (*auth.Credentials, error) {
	switch {
	case (o.certificateFile == "") != (o.keyFile == ""):
		return nil, newUsageError("--client-cert-file and --client-key-file need each other")
	case o.userName != "" && o.certificateFile+o.tokenFile != "", o.certificateFile != "" && o.tokenFile != "":
		return nil, newUsageError("--user, --client-cert-file and --token-file exclude each other")
	case o.certificateFile != "":
		return auth.LoadCertificateCredentials(o.certificateFile, o.keyFile, o.caFile)
	case o.tokenFile != "":
		return auth.LoadTokenCredentials(o.tokenFile, o.caFile)
	case o.userName != "":
		return o.loadUserCredentials()
	case o.hasPasswordWithoutUser():
		return nil, newUsageError("--password, --password-file and CHURNLOG_PASSWORD need --user")
	case o.secretFile != "":
		return auth.LoadSecretCredentials(o.secretFile)
	case o.caFile != "":
		return nil, newUsageError("--ca-file needs --user, --client-cert-file or --token-file")
	default:
		return nil, nil
	}
}

func (o *credentialOptions) loadUserCredentials() (_ *auth.Credentials, err error) {
	password := o.password
	if o.passwordFile != "" {
		if password, err = readPasswordFile(o.passwordFile); err != nil {
			return nil, fmt.Errorf("--password-file %q: %w", o.passwordFile, err)
		}
	}
	if password == "" {
		return nil, newUsageError("--user needs --password-file or CHURNLOG_PASSWORD")
	}
	return auth.LoadUserCredentials(o.userName, password, o.caFile)
}

func readPasswordFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return auth.ReadPassword(file)
}
