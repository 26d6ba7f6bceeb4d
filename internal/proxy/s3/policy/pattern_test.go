package policy

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPatternsAgreeWithRegularExpressions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func(alphabet []rune) string {
		text := make([]rune, random.IntN(9))
		for index := range text {
			text[index] = alphabet[random.IntN(len(alphabet))]
		}
		return string(text)
	}
	outcomeCounts := map[bool]int{}
	for range 500 {
		patterns := make([]string, 1+random.IntN(20))
		for index := range patterns {
			patterns[index] = generateText([]rune("aabé€*?"))
		}
		set, err := compilePatterns(patterns, true)
		require.NoError(t, err)
		expression := regexp.MustCompile("^(" + strings.NewReplacer("*", ".*", "?", ".").Replace(strings.Join(patterns, "|")) + ")$")
		for range 40 {
			subject := generateText([]rune("aabé€"))
			expected := expression.MatchString(subject)
			require.Equal(t, expected, set.matchSubject(subject), "patterns %q, subject %q", patterns, subject)
			outcomeCounts[expected]++
		}
	}
	require.Greater(t, min(outcomeCounts[true], outcomeCounts[false]), 2000)
}

func parseExpensivePolicy(t testing.TB) *Policy {
	resource := `"arn:aws:s3:::tiles/` + strings.Repeat("*a", 500) + `"`
	policy, err := Parse("tiles", fmt.Sprintf(`{"Statement":{"Effect":"Allow","Principal":"*","Action":[%s"s3:GetObject"],"Resource":[%s]}}`,
		strings.Repeat(`"s3:GetObject",`, 599), strings.Repeat(resource+",", 9)+resource))
	require.NoError(t, err)
	return policy
}

func TestStepsPerByteFollowTheSizeOfThePatterns(t *testing.T) {
	policy := parseExpensivePolicy(t)
	require.Len(t, policy.grants, 1)
	require.Len(t, policy.grants[0].conditions[0].wildcards.words, 10*501/64+1)
	require.True(t, policy.Allows(GetObject, strings.Repeat("a", 500)))
	require.False(t, policy.Allows(GetObject, strings.Repeat("a", 499)))
}

func BenchmarkExpensivePolicy(b *testing.B) {
	policy, subject := parseExpensivePolicy(b), strings.Repeat("a", 1023)+"b"
	for b.Loop() {
		require.False(b, policy.Allows(GetObject, subject))
	}
}
