package codec

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The CBOR library silently omits all fields that share a key.
func TestNoStructRepeatsACBORKey(t *testing.T) {
	keyPattern, keyCount := regexp.MustCompile(`cbor:"(\d+),`), 0
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			structType, isStruct := node.(*ast.StructType)
			if !isStruct {
				continue
			}
			var keys []string
			for _, field := range structType.Fields.List {
				if field.Tag != nil && keyPattern.MatchString(field.Tag.Value) {
					key := keyPattern.FindStringSubmatch(field.Tag.Value)[1]
					assert.NotContains(t, keys, key, "field %v in %s", field.Names, path)
					keys, keyCount = append(keys, key), keyCount+1
				}
			}
		}
		return nil
	}))
	require.Positive(t, keyCount)
}
