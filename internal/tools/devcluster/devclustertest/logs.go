package devclustertest

import (
	"os"
	"regexp"
	"strings"
)

// maxReportedLineCount bounds the lines that reportProblems prints for one process.
const maxReportedLineCount = 5

var problemPattern = regexp.MustCompile(`(?m)^(panic:|fatal error:|.*\b(WARN|ERROR)\b).*$`)

// reportProblems prints, after a failure, the processes that are not running and the last problems in each log. The logs are deleted with the test.
func (c *Cluster) reportProblems() {
	if !c.t.Failed() || c.Cluster == nil {
		return
	}
	for _, process := range c.Processes {
		content, _ := os.ReadFile(process.GetLogPath())
		lines, isRunning := problemPattern.FindAllString(string(content), -1), process.FindLockHolder() != 0
		if len(lines) != 0 || !isRunning {
			c.t.Logf("process=%s is_running=%t\n%s", process.ID, isRunning, strings.Join(lines[max(len(lines)-maxReportedLineCount, 0):], "\n"))
		}
	}
}
