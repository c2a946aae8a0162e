package auth_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/churnlog/churnlog/internal/platform/auth"
	"github.com/churnlog/churnlog/internal/platform/auth/authtest"
)

const textSecret = "0123456789abcdef0123456789abcdef"

func exportCA(t *testing.T, secretFileContent string) string {
	bundle, err := os.ReadFile(authtest.ExportCAFile(t, authtest.WriteFile(t, []byte(secretFileContent))))
	require.NoError(t, err)
	return string(bundle)
}

// listVariants returns text as editors and shells save it.
func listVariants(t testing.TB, text string) []string {
	windowsText := strings.ReplaceAll(text+"\n", "\n", "\r\n")
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windowsText)
	require.NoError(t, err)
	return []string{strings.TrimSpace(text), text + "\n\n", windowsText, "\ufeff" + text, utf16Text, strings.ReplaceAll("\n"+text, "\n", " \n  ")}
}

// A different digest means that this version cannot join a cluster of an earlier one.
func TestCACertificateOfASecretNeverChanges(t *testing.T) {
	require.Equal(t, "f55d4cd1e5dc5f23262a80b2b689c7f14ec28bab45813b3a8d54283b90926e02", fmt.Sprintf("%x", sha256.Sum256([]byte(exportCA(t, textSecret)))))
}

func TestSecretFileVariantsAreEqual(t *testing.T) {
	for _, text := range []string{textSecret, textSecret + "\nwrapped==", string(auth.GenerateSecrets().Encode())} {
		for _, variant := range listVariants(t, text) {
			require.Equal(t, exportCA(t, text), exportCA(t, variant), "%q", variant)
		}
	}
}

func TestEveryByteOfBinarySecretCounts(t *testing.T) {
	binary := strings.Repeat("\x80", 31)
	require.NotEqual(t, exportCA(t, binary+"\n"), exportCA(t, binary+" "))
	require.NotEqual(t, exportCA(t, binary+"\x81"), exportCA(t, binary+"\x82"))
	for _, byteOrderMark := range []string{"\xff\xfe", "\xfe\xff", "\ufeff"} {
		require.NotEqual(t, exportCA(t, byteOrderMark+"\xdc\xdc"+binary), exportCA(t, byteOrderMark+"\xdd\xdd"+binary))
	}
}

func TestInvalidSecretFileIsRefused(t *testing.T) {
	generated := string(auth.GenerateSecrets().Encode())
	for content, expectedMessage := range map[string]string{
		"":                                       "has 0 bytes",
		textSecret[:31] + "\r\n":                 "has 31 bytes and needs at least 32",
		strings.Repeat("x", 1<<20+1):             "exceeds the limit",
		"\xff\xfe" + strings.Repeat("\xdc", 22):  "has 24 bytes",
		generated[:60]:                           "one intact PEM block",
		generated + generated:                    "one intact PEM block",
		generated + generated[:60]:               "one intact PEM block",
		strings.ReplaceAll(generated, "\n", " "): "one intact PEM block",
		exportCA(t, textSecret):                  "holds a certificate",
	} {
		_, err := auth.ReadSecrets(authtest.WriteFile(t, []byte(content)))
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestRotationStepsAreOrderedAndIdempotent(t *testing.T) {
	secrets := auth.GenerateSecrets()
	require.ErrorContains(t, secrets.ActivateRotation(), "no rotation is prepared")
	steps := []func() error{secrets.PrepareRotation, secrets.ActivateRotation, secrets.FinishRotation}
	for index, applyStep := range steps {
		before := secrets.Encode()
		require.NoError(t, applyStep())
		after := secrets.Encode()
		require.NotEqual(t, before, after)
		require.NoError(t, applyStep())
		require.Error(t, steps[(index+2)%len(steps)](), "a step is skipped")
		require.Equal(t, after, secrets.Encode())
	}
}

func TestPasswordFileVariantsAreEqual(t *testing.T) {
	for _, variant := range listVariants(t, authtest.Password) {
		actual, err := auth.ReadPassword(strings.NewReader(variant))
		require.NoError(t, err)
		require.Equal(t, authtest.Password, actual)
	}
}

func TestInvalidPasswordIsRefusedAndNotQuoted(t *testing.T) {
	for _, password := range []string{"1234567", "first line\nsecond line", "pässwörter", strings.Repeat("x", 257)} {
		_, err := auth.ReadPassword(bytes.NewBufferString(password))
		require.Error(t, err)
		require.NotContains(t, err.Error(), password)
	}
}
