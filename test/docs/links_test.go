package docs

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"
	"testing"
	"testing/fstest"
	"unicode"

	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

func TestLinksResolve(t *testing.T) {
	repository := os.DirFS("../..")
	pages, err := parsePages(repository)
	require.NoError(t, err)
	require.Contains(t, pages, "README.md")
	require.NotEmpty(t, pages["README.md"].destinations)
	for _, brokenLink := range findBrokenLinks(repository, pages) {
		t.Error(brokenLink)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	files := fstest.MapFS{
		"image.png":     {},
		"docs/guide.md": {Data: []byte("# The `accept-loss` command's *steps*\n## 1,020 servers\n## Limits\n## Limits\n```\n# Comment\n```\n")},
		"README.md": {Data: []byte(`# Top
[valid](#top) [valid](docs) ![valid](image.png) [valid](https://example.com/absent.md#absent)
[valid](docs/guide.md#the-accept-loss-commands-steps) [valid](docs/guide.md#1020-servers) [valid](docs/guide.md#limits-1)
[broken](#absent) ![broken](absent.png) [broken](docs/guide.md#comment) [broken](../outside.md) [broken][reference]

| Table |
|---|
| [broken](image.png#anchor) |

[reference]: docs/absent.md
`)},
	}
	pages, err := parsePages(files)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{
		`README.md: link "#absent": README.md has no heading with the anchor "absent"`,
		`README.md: link "absent.png": absent.png does not exist in the repository`,
		`README.md: link "docs/guide.md#comment": docs/guide.md has no heading with the anchor "comment"`,
		`README.md: link "../outside.md": ../outside.md does not exist in the repository`,
		`README.md: link "docs/absent.md": docs/absent.md does not exist in the repository`,
		`README.md: link "image.png#anchor": image.png has no heading with the anchor "anchor"`,
	}, findBrokenLinks(files, pages))
}

// page holds the anchors of the headings of a Markdown file, and the destinations of its links and images.
type page struct {
	anchors      map[string]bool
	destinations []string
}

// parsePages returns the Markdown files by path. It skips hidden directories and those of installed npm packages.
func parsePages(files fs.FS) (map[string]page, error) {
	pages := map[string]page{}
	err := fs.WalkDir(files, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		isHidden := filePath != "." && strings.HasPrefix(entry.Name(), ".")
		if entry.IsDir() && (isHidden || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		if entry.IsDir() || path.Ext(filePath) != ".md" {
			return nil
		}
		source, err := fs.ReadFile(files, filePath)
		if err != nil {
			return err
		}
		pages[filePath] = parsePage(source)
		return nil
	})
	return pages, err
}

func parsePage(source []byte) page {
	result := page{anchors: map[string]bool{}}
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	visitNodes(document, func(node ast.Node) {
		switch node := node.(type) {
		case *ast.Heading:
			result.addAnchor(formatAnchor(node, source))
		case *ast.Link:
			result.destinations = append(result.destinations, string(node.Destination))
		case *ast.Image:
			result.destinations = append(result.destinations, string(node.Destination))
		}
	})
	return result
}

// visitNodes calls visit for root and its descendants in document order.
func visitNodes(root ast.Node, visit func(ast.Node)) {
	// The callback returns no error, so neither does Walk.
	_ = ast.Walk(root, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if isEntering {
			visit(node)
		}
		return ast.WalkContinue, nil
	})
}

// formatAnchor returns the anchor that GitHub gives heading. The IDs of goldmark differ in underscores and non-ASCII letters.
func formatAnchor(heading *ast.Heading, source []byte) string {
	var title strings.Builder
	visitNodes(heading, func(node ast.Node) {
		if textNode, isText := node.(*ast.Text); isText {
			title.Write(textNode.Value(source))
		}
	})
	return strings.Map(func(character rune) rune {
		switch {
		case character == ' ':
			return '-'
		case character == '-' || character == '_' || unicode.IsLetter(character) || unicode.IsDigit(character):
			return unicode.ToLower(character)
		default:
			return -1
		}
	}, title.String())
}

// addAnchor numbers a repeated anchor as GitHub does.
func (p page) addAnchor(anchor string) {
	uniqueAnchor := anchor
	for repetition := 1; p.anchors[uniqueAnchor]; repetition++ {
		uniqueAnchor = fmt.Sprintf("%s-%d", anchor, repetition)
	}
	p.anchors[uniqueAnchor] = true
}

// findBrokenLinks returns one description for each relative link in pages that does not resolve in files.
func findBrokenLinks(files fs.FS, pages map[string]page) []string {
	var descriptions []string
	for pagePath, page := range pages {
		for _, destination := range page.destinations {
			if err := resolveLink(files, pages, pagePath, destination); err != nil {
				descriptions = append(descriptions, fmt.Sprintf("%s: link %q: %v", pagePath, destination, err))
			}
		}
	}
	return descriptions
}

// resolveLink checks the destination of a link in the page at pagePath. It accepts every absolute URL, because the test uses no network.
func resolveLink(files fs.FS, pages map[string]page, pagePath, destination string) error {
	link, err := url.Parse(destination)
	if err != nil || link.IsAbs() {
		return err
	}
	targetPath := pagePath
	if link.Path != "" {
		targetPath = path.Join(path.Dir(pagePath), link.Path)
	}
	_, err = fs.Stat(files, targetPath)
	if errors.Is(err, fs.ErrNotExist) || !fs.ValidPath(targetPath) {
		return fmt.Errorf("%s does not exist in the repository", targetPath)
	}
	if err != nil {
		return err
	}
	if link.Fragment != "" && !pages[targetPath].anchors[link.Fragment] {
		return fmt.Errorf("%s has no heading with the anchor %q", targetPath, link.Fragment)
	}
	return nil
}
