package sim

import (
	"bytes"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/mutation"
)

var mutantSeedCount = flag.Uint64("mutant-seeds", 0, "if positive, look for every mutant in this many seeds instead of by its tests")

const requiresDirective = "//mutation:requires "

// testFunction is a test of the package in directory.
type testFunction struct{ directory, name string }

var seedTest = testFunction{"../../tools/sim", "TestSeedsPass"}

// ruleIndex is what the source files declare through package mutation.
type ruleIndex struct {
	applied map[string]bool
	// tests has the tests that must fail without each rule.
	tests map[string][]testFunction
}

func buildRuleIndex(t *testing.T) ruleIndex {
	index := ruleIndex{map[string]bool{}, map[string][]testFunction{}}
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == ".go" {
			index.addFile(t, path)
		}
		return err
	}))
	return index
}

func (index ruleIndex) addFile(t *testing.T, path string) {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	if !bytes.Contains(source, []byte("mutation")) {
		return
	}
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.ParseComments)
	require.NoError(t, err)
	for node := range ast.Preorder(file) {
		if call, isCall := node.(*ast.CallExpr); isCall && types.ExprString(call.Fun) == "mutation.IsDisabled" {
			literal, isLiteral := call.Args[0].(*ast.BasicLit)
			require.True(t, isLiteral, "%s: the argument of mutation.IsDisabled must be a string literal", path)
			rule, err := strconv.Unquote(literal.Value)
			require.NoError(t, err)
			index.applied[rule] = true
		}
		if function, isFunction := node.(*ast.FuncDecl); isFunction && function.Doc != nil {
			for _, comment := range function.Doc.List {
				if rule, isDirective := strings.CutPrefix(comment.Text, requiresDirective); isDirective {
					index.tests[rule] = append(index.tests[rule], testFunction{filepath.Dir(path), function.Name.Name})
				}
			}
		}
	}
}

// mutantRunner compiles the tests of each package once, with the build tag "mutation".
type mutantRunner struct {
	outputDirectory string
	// binaries is indexed by package directory.
	binaries map[string]string
}

func (r mutantRunner) runTest(t *testing.T, test testFunction, disabledRule string, arguments ...string) (string, error) {
	if r.binaries[test.directory] == "" {
		binary := filepath.Join(r.outputDirectory, fmt.Sprint(len(r.binaries), ".test"))
		output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-tags=mutation", "-o", binary, test.directory).CombinedOutput()
		require.NoError(t, err, "%s", output)
		r.binaries[test.directory] = binary
	}
	command := exec.CommandContext(t.Context(), r.binaries[test.directory], append(arguments, "-test.run=^"+test.name+"$")...)
	command.Dir, command.Env = test.directory, append(os.Environ(), mutation.Variable+"="+disabledRule)
	output, err := command.CombinedOutput()
	return string(output), err
}

var failedSeedPattern = regexp.MustCompile(`seed \d+: \w+ check failed`)

var runsMutants = flag.Bool("mutants", false, "run TestBrokenRulesAreCaught, which builds several packages again")

func TestBrokenRulesAreCaught(t *testing.T) {
	if !*runsMutants && *mutantSeedCount == 0 {
		t.Skip("requires -mutants")
	}
	index, runner := buildRuleIndex(t), mutantRunner{t.TempDir(), map[string]string{}}
	require.NotEmpty(t, index.applied)
	for rule, tests := range index.tests {
		assert.True(t, index.applied[rule], "%v require the rule %q, which no call of mutation.IsDisabled names", tests, rule)
	}
	for _, rule := range slices.Sorted(maps.Keys(index.applied)) {
		t.Run(rule, func(t *testing.T) {
			if len(index.tests[rule]) == 0 || *mutantSeedCount > 0 {
				output, _ := runner.runTest(t, seedTest, rule, fmt.Sprint("-seeds=", max(*mutantSeedCount, 20000)))
				failure := failedSeedPattern.FindString(output)
				require.NotEmpty(t, failure, "no seed failed:\n%s", output)
				require.NotContains(t, failure, string(CheckPanic))
				t.Log(failure)
				return
			}
			for _, test := range index.tests[rule] {
				output, err := runner.runTest(t, test, "")
				require.NoError(t, err, "%s must pass with all rules enabled:\n%s", test.name, output)
				output, _ = runner.runTest(t, test, rule)
				require.Contains(t, output, "--- FAIL: "+test.name)
			}
		})
	}
}
