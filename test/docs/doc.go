// Package docs checks that the relative links and the anchors in the repository's Markdown files resolve.
package docs
