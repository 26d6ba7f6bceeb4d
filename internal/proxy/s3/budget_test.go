package s3

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// bodyTransfers lists the functions that may wait for a client with a body, and what bounds the memory that each then holds.
// Any other handler must use readBody, openUpload or sendBody.
var bodyTransfers = map[string]string{
	"sendBody":       "a transfer.Document",
	"Write":          "chunkWriter copies one small chunk",
	"sendPage":       "a transfer.Document",
	"sendObject":     "the store has pinned the bytes",
	"streamRange":    "the store's budget for transfers",
	"sendError":      "a constant",
	"sendEarlyChunk": "a constant",
	"watchBucket":    "a constant",
	"readBody":       "transfer.MaxUnbudgetedDocument, or a transfer.Document",
	"readForm":       "Exchange.ChargeMemory",
	"openPayload":    "it reads nothing",
	"openUpload":     "it reads nothing",
	"selectEncoding": "one line of a chunk's header",
}

func TestEveryBodyIsTransferredWithinABudget(t *testing.T) {
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	found := map[string]string{}
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		for _, declaration := range file.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && transfersBody(function) {
				found[function.Name.Name] = bodyTransfers[function.Name.Name]
			}
		}
	}
	require.Equal(t, bodyTransfers, found)
}

func transfersBody(function *ast.FuncDecl) bool {
	for node := range ast.Preorder(function) {
		if selector, isSelector := node.(*ast.SelectorExpr); isSelector && types.ExprString(selector) == "r.Body" {
			return true
		}
		call, isCall := node.(*ast.CallExpr)
		if !isCall {
			continue
		}
		if method, isMethod := call.Fun.(*ast.SelectorExpr); isMethod {
			switch method.Sel.Name {
			case "Stream", "openPayload":
				return true
			case "Send", "SendChunk", "SendLastChunk":
				if types.ExprString(call.Args[len(call.Args)-1]) != "nil" {
					return true
				}
			}
		}
	}
	return false
}
