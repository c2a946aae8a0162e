// Package auth secures a cluster from one secret, and defines who may do what on it.
//
// The secret derives a certificate authority and the password of a built-in admin. Each
// node issues its own certificate (Keyring), and checks clients against the secret and
// the replicated users (Authenticator). A password, a client certificate or a token
// identifies a user. Clients connect with Credentials.
//
// No error or log line holds a secret, a password, a token or a verifier. docs/security.md
// describes the design.
package auth
