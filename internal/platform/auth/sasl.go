package auth

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"

	"github.com/xdg-go/scram"

	"github.com/churnlog/churnlog/internal/base/account"
)

// The SASL mechanisms.
const (
	mechanismSCRAM256 = "SCRAM-SHA-256"
	mechanismSCRAM512 = "SCRAM-SHA-512"
	mechanismPlain    = "PLAIN"
)

// These errors replace those of package scram, which quote the client's message.
var (
	errMalformedMessage = errors.New("the SASL message is malformed for the selected mechanism")
	errAuthorizationID  = errors.New("the SASL authorization ID must be empty or equal to the user name")
	errNonceMismatch    = errors.New("the client did not return the SCRAM nonce, which is a defect of librdkafka before 2.6.1; " +
		"upgrade it, or set sasl.mechanism=PLAIN")
)

// ListMechanisms returns the mechanisms of passwords.
func ListMechanisms() []string { return []string{mechanismSCRAM512, mechanismSCRAM256, mechanismPlain} }

// ListEnabledMechanisms returns the names that StartExchange accepts.
func (a *Authenticator) ListEnabledMechanisms() []string {
	if a.keySource == nil {
		return ListMechanisms()
	}
	return append(ListMechanisms(), MechanismOAuthBearer)
}

// Exchange is the server's side of one SASL authentication. It answers one message of
// the client per call, and has ended once it returns an error or a Principal with a role.
// An error is safe to send to the client and to log.
type Exchange func(ctx context.Context, message string) (reply string, principal Principal, err error)

// StartExchange returns nil for an unknown mechanism.
func (a *Authenticator) StartExchange(mechanism string) Exchange {
	exchange := &scramExchange{authenticator: a, serverNonce: rand.Text()}
	switch mechanism {
	case mechanismSCRAM256:
		exchange.mechanism = account.SHA256
	case mechanismSCRAM512:
		exchange.mechanism = account.SHA512
	case mechanismPlain:
		return a.answerPlain
	case MechanismOAuthBearer:
		if a.keySource == nil {
			return nil
		}
		return a.answerBearer
	default:
		return nil
	}
	return exchange.answerMessage
}

// answerPlain implements RFC 4616.
func (a *Authenticator) answerPlain(ctx context.Context, message string) (string, Principal, error) {
	fields := strings.Split(message, "\x00")
	if len(fields) != 3 {
		return "", Principal{}, errMalformedMessage
	}
	authorizationID, userName, password := fields[0], fields[1], fields[2]
	if err := checkAuthorizationID(authorizationID, userName); err != nil {
		return "", Principal{}, err
	}
	principal, err := a.CheckPassword(ctx, userName, password)
	return "", principal, err
}

func checkAuthorizationID(authorizationID, userName string) error {
	if authorizationID != "" && authorizationID != userName {
		return errAuthorizationID
	}
	return nil
}

// scramExchange implements RFC 5802. Its first reply depends on the stored user only if a client
// has chosen the salt. For the proof, it replays the conversation with each version of the user that it tries.
type scramExchange struct {
	authenticator *Authenticator
	mechanism     account.Mechanism
	serverNonce   string

	// The remaining fields are empty until the first message is answered.
	firstMessage, firstReply, userName string
	sentFactors                        account.KeyFactors
}

func (e *scramExchange) answerMessage(ctx context.Context, message string) (reply string, principal Principal, err error) {
	if e.firstMessage == "" {
		reply, err = e.answerFirstMessage(message)
		return reply, Principal{}, err
	}
	if nonceField, _, _ := strings.Cut(e.firstReply, ","); !strings.Contains(message, ","+nonceField+",") {
		return "", Principal{}, errNonceMismatch
	}
	var credential account.Credential
	principal, err = e.authenticator.checkUser(ctx, e.userName, func(_ context.Context, user account.User) bool {
		credential, _ = user.GetCredential(e.mechanism)
		conversation, _, err := e.startConversation(func(string) account.Credential { return credential })
		if err == nil {
			reply, err = conversation.Step(message)
		}
		return err == nil && conversation.Valid()
	})
	if err != nil && credential.Factors != e.sentFactors {
		err = ErrUnconfirmedCredentials // the client's next attempt gets the current salt
	}
	return reply, principal, err
}

func (e *scramExchange) answerFirstMessage(message string) (string, error) {
	e.firstMessage = message
	conversation, reply, err := e.startConversation(func(userName string) account.Credential {
		user, _ := e.authenticator.directory.GetUser(userName)
		credential, _ := user.GetCredential(e.mechanism)
		e.sentFactors = credential.Factors
		return credential
	})
	if err != nil {
		return "", errMalformedMessage
	}
	e.firstReply, e.userName = reply, conversation.Username()
	return reply, checkAuthorizationID(conversation.AuthzID(), e.userName)
}

// startConversation returns a conversation that has answered the first message.
func (e *scramExchange) startConversation(getCredential func(userName string) account.Credential) (conversation *scram.ServerConversation, reply string, err error) {
	server, err := scramHashes[e.mechanism].NewServer(func(userName string) (scram.StoredCredentials, error) {
		credential := getCredential(userName)
		return scram.StoredCredentials{
			KeyFactors: resolveKeyFactors(e.authenticator.directory.GetClusterID(), userName, credential.Factors),
			StoredKey:  credential.Verifier[:len(credential.Verifier)/2],
			ServerKey:  credential.Verifier[len(credential.Verifier)/2:],
		}, nil
	})
	if err != nil {
		return nil, "", err
	}
	conversation = server.WithNonceGenerator(func() string { return e.serverNonce }).NewConversation()
	reply, err = conversation.Step(e.firstMessage)
	return conversation, reply, err
}
