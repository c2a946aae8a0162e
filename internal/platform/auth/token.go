package auth

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/churnlog/churnlog/internal/base/errcode"
)

// MechanismOAuthBearer is the SASL mechanism of tokens.
const MechanismOAuthBearer = "OAUTHBEARER"

// maxIssuerClockLead is how far the claim nbf may be in the future. The claim exp has no such allowance.
const maxIssuerClockLead = time.Minute

// ErrInvalidToken marks a bearer token that identifies no user.
var ErrInvalidToken = errcode.New("invalid_token", "the token is refused")

// signatureAlgorithms omits "none" and the symmetric ones, with which a public key would serve as a secret.
var signatureAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// bearerMessagePattern matches the first message of RFC 7628. Its groups are the authorization ID and the token.
var bearerMessagePattern = regexp.MustCompile(`^[ny],(?:a=([^,]*))?,\x01(?:[^\x01]+\x01)*?auth=(?i:bearer) +([^\x01 ]+)\x01(?:[^\x01]+\x01)*\x01$`)

// DefaultUserClaim is the claim that holds the name of the user unless --oauth-user-claim is set.
const DefaultUserClaim = "sub"

// TokenConfig selects the JSON Web Tokens that identify users. The zero value accepts none.
type TokenConfig struct {
	// KeySet is the path or the URL of the issuer's JSON Web Key Set.
	KeySet           string
	Issuer, Audience string
	// UserClaim names the claim that holds the name of the user.
	UserClaim string
}

// Validate returns an error that names the settings by their `serve` flags.
func (c TokenConfig) Validate() error {
	switch {
	case c.KeySet == "" && c.Issuer == "" && c.Audience == "":
		if c.UserClaim != "" && c.UserClaim != DefaultUserClaim {
			return errors.New("--oauth-user-claim needs --oauth-key-set, --oauth-issuer and --oauth-audience")
		}
		return nil
	case c.KeySet == "" || c.Issuer == "" || c.Audience == "":
		return errors.New("--oauth-key-set, --oauth-issuer and --oauth-audience need each other")
	case c.UserClaim == "":
		return errors.New("--oauth-user-claim must not be empty")
	case isURL(c.KeySet):
		return validateKeySetURL(c.KeySet)
	}
	return nil
}

// answerBearer implements RFC 7628. A failure has no challenge, because Kafka's response carries the error.
func (a *Authenticator) answerBearer(ctx context.Context, message string) (string, Principal, error) {
	fields := bearerMessagePattern.FindStringSubmatch(message)
	if fields == nil {
		return "", Principal{}, errMalformedMessage
	}
	principal, err := a.CheckToken(ctx, fields[2])
	if err == nil {
		err = checkAuthorizationID(fields[1], principal.Name)
	}
	if err != nil {
		return "", Principal{}, err
	}
	return "", principal, nil
}

// CheckToken authenticates the user that a JSON Web Token names. It may wait for the issuer and the controller.
func (a *Authenticator) CheckToken(ctx context.Context, encoded string) (Principal, error) {
	if a.keySource == nil {
		return Principal{}, fmt.Errorf("%w: the node runs without --oauth-key-set", ErrInvalidToken)
	}
	token, err := jwt.ParseSigned(strings.TrimSpace(encoded), signatureAlgorithms)
	if err != nil { // its text may quote the token
		return Principal{}, fmt.Errorf("%w: expected a JSON Web Token with an RSA, ECDSA or Ed25519 signature", ErrInvalidToken)
	}
	var registered jwt.Claims
	var all map[string]any
	if token.UnsafeClaimsWithoutVerification(&registered, &all) != nil {
		return Principal{}, fmt.Errorf("%w: its claims are no JSON object, or a registered claim has a wrong type", ErrInvalidToken)
	}
	if err := a.verifySignature(ctx, token); err != nil {
		return Principal{}, err
	}
	config := a.config.Tokens
	if err := config.checkClaims(registered); err != nil {
		return Principal{}, fmt.Errorf("%w: %w", ErrInvalidToken, err)
	}
	if err := a.waitForTime(ctx); err != nil {
		return Principal{}, err
	}
	now, isAgreed := a.config.GetTime()
	if err := checkDates(registered, now); err != nil && isAgreed {
		return Principal{}, fmt.Errorf("%w: %w", ErrInvalidToken, err)
	} else if err != nil {
		return Principal{}, ErrUnknownTime
	}
	userName, isText := all[config.UserClaim].(string)
	if !isText {
		return Principal{}, fmt.Errorf("%w: its claim %q is absent or no string", ErrInvalidToken, config.UserClaim)
	}
	principal, err := a.checkNamedUser(ctx, userName, ErrInvalidToken, fmt.Sprintf("its claim %q", config.UserClaim))
	if err != nil {
		return Principal{}, err
	}
	principal.ExpiresAt = registered.Expiry.Time()
	return principal, nil
}

// verifySignature refreshes the keys before a refusal, so that an issuer can use a new key at once.
func (a *Authenticator) verifySignature(ctx context.Context, token *jwt.JSONWebToken) error {
	if a.keySource.getKeys().hasSigned(token) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, loginTimeout)
	defer cancel()
	switch err := a.keySource.refreshKeys(ctx); {
	case a.keySource.getKeys().hasSigned(token):
		return nil
	case err != nil:
		return ErrKeySetUnavailable
	default:
		return fmt.Errorf("%w: no key of --oauth-key-set matches its signature, whose key ID is %.80q", ErrInvalidToken, token.Headers[0].KeyID)
	}
}

func (c TokenConfig) checkClaims(claims jwt.Claims) error {
	switch {
	case claims.Issuer != c.Issuer:
		return fmt.Errorf("its issuer is %.200q, expected %q", claims.Issuer, c.Issuer)
	case !claims.Audience.Contains(c.Audience):
		return fmt.Errorf("its audience is %.200q, expected %q", strings.Join(claims.Audience, ","), c.Audience)
	case claims.Expiry == nil:
		return errors.New(`it lacks the claim "exp"`)
	}
	return nil
}

func checkDates(claims jwt.Claims, now time.Time) error {
	formatDate := func(date *jwt.NumericDate) string { return date.Time().UTC().Format(time.RFC3339) }
	switch {
	case !now.Before(claims.Expiry.Time()):
		return fmt.Errorf("it expired at %s", formatDate(claims.Expiry))
	case claims.NotBefore != nil && claims.NotBefore.Time().After(now.Add(maxIssuerClockLead)):
		return fmt.Errorf("it is not valid before %s", formatDate(claims.NotBefore))
	}
	return nil
}
