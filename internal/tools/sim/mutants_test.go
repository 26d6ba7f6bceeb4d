package sim

import (
	"bytes"
	"cmp"
	"context"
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
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/mutation"
)

var (
	runsMutants     = flag.Bool("mutants", false, "run TestBrokenRulesAreCaught, which builds several packages again")
	mutantSeedCount = flag.Uint64("mutant-seeds", 0, "if positive, look for every mutant in this many seeds instead of by its tests")
)

const (
	requiresDirective = "//mutation:requires "
	// defaultMutantSeedCount bounds the search for the mutant of a rule that no test names. Every change of the
	// protocol gives the seeds other schedules, so the bound is far above the number that such a search needs.
	defaultMutantSeedCount = 100_000
)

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

// mutantRunner runs tests that are compiled with the build tag "mutation". It is safe for concurrent use.
type mutantRunner struct {
	// getBinary is indexed by package directory. Each function compiles the tests of its package once.
	getBinary map[string]func() (string, error)
	// checkBaseline has a function for each test, which runs it once with all rules enabled.
	checkBaseline map[testFunction]func() error
}

func newMutantRunner(t *testing.T, index ruleIndex) *mutantRunner {
	r := &mutantRunner{map[string]func() (string, error){}, map[testFunction]func() error{}}
	for _, test := range append(slices.Concat(slices.Collect(maps.Values(index.tests))...), seedTest) {
		if r.getBinary[test.directory] == nil {
			binary := filepath.Join(t.TempDir(), "mutant.test")
			r.getBinary[test.directory] = sync.OnceValues(func() (string, error) {
				output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-tags=mutation", "-o", binary, test.directory).CombinedOutput()
				if err != nil {
					return "", fmt.Errorf("go test -c %s: %w\n%s", test.directory, err, output)
				}
				return binary, nil
			})
		}
		r.checkBaseline[test] = sync.OnceValue(func() error {
			if output, err := r.runTest(t.Context(), test, ""); err != nil {
				return fmt.Errorf("%s must pass with all rules enabled: %w\n%s", test.name, err, output)
			}
			return nil
		})
	}
	return r
}

// runTest returns the output of test. An empty disabledRule leaves all rules enabled.
func (r *mutantRunner) runTest(ctx context.Context, test testFunction, disabledRule string, arguments ...string) (string, error) {
	binary, err := r.getBinary[test.directory]()
	if err != nil {
		return err.Error(), err
	}
	command := exec.CommandContext(ctx, binary, append(arguments, "-test.run=^"+test.name+"$")...)
	command.Dir, command.Env = test.directory, append(os.Environ(), mutation.Variable+"="+disabledRule)
	output, err := command.CombinedOutput()
	return string(output), err
}

// failedSeedPattern captures the seed and the name of the check.
var failedSeedPattern = regexp.MustCompile(`seed (\d+): (\w+) check failed`)

// requireFailingSeed searches the seeds from 1 to lastSeed for one that fails without rule and passes with it.
// The search ends at the first such seed, so only a mutant that survives costs all of them.
func (r *mutantRunner) requireFailingSeed(t *testing.T, rule string, lastSeed uint64) {
	for firstSeed := uint64(1); firstSeed <= lastSeed; {
		output, _ := r.runTest(t.Context(), seedTest, rule, fmt.Sprint("-first-seed=", firstSeed), fmt.Sprint("-seeds=", lastSeed-firstSeed+1))
		match := failedSeedPattern.FindStringSubmatch(output)
		require.NotNil(t, match, "no seed from %d to %d failed; add a script that requires the rule:\n%s", firstSeed, lastSeed, output)
		require.NotEqual(t, string(CheckPanic), match[2], output)
		seed, err := strconv.ParseUint(match[1], 10, 64)
		require.NoError(t, err)
		// No rule is disabled in this process.
		_, violation := RunSeed(seed, nil)
		if violation == nil {
			t.Log(match[0])
			return
		}
		t.Logf("seed %d does not count, because it also fails with the rule: %v", seed, violation)
		firstSeed = seed + 1
	}
	t.Fatalf("no seed up to %d needs the rule", lastSeed)
}

func TestBrokenRulesAreCaught(t *testing.T) {
	if !*runsMutants && *mutantSeedCount == 0 {
		t.Skip("requires -mutants")
	}
	index := buildRuleIndex(t)
	require.NotEmpty(t, index.applied)
	for rule, tests := range index.tests {
		assert.True(t, index.applied[rule], "%v require the rule %q, which no call of mutation.IsDisabled names", tests, rule)
	}
	runner := newMutantRunner(t, index)
	for _, rule := range slices.Sorted(maps.Keys(index.applied)) {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			if len(index.tests[rule]) == 0 || *mutantSeedCount > 0 {
				runner.requireFailingSeed(t, rule, cmp.Or(*mutantSeedCount, defaultMutantSeedCount))
				return
			}
			for _, test := range index.tests[rule] {
				require.NoError(t, runner.checkBaseline[test]())
				output, _ := runner.runTest(t.Context(), test, rule)
				require.Contains(t, output, "--- FAIL: "+test.name)
			}
		})
	}
}
