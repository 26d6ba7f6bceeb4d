package main

import (
	"context"
	"fmt"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
)

const progressPollInterval = time.Second

// waitWithProgress polls countRemaining until it returns 0. On a terminal it draws a bar whose
// total is the highest count so far. Interrupting the wait does not stop the work in the cluster.
func (s *operatorSession) waitWithProgress(ctx context.Context, label string, countRemaining func() (int64, error)) error {
	container := mpb.New(mpb.WithOutput(s.errorOutput), mpb.WithWidth(50))
	defer container.Wait()
	bar := container.AddBar(0, mpb.PrependDecorators(decor.Name(label+" ")),
		mpb.AppendDecorators(decor.CountersNoUnit("%d/%d "), decor.Elapsed(decor.ET_STYLE_GO)))
	defer bar.Abort(false)
	for total := int64(0); ; {
		remaining, err := countRemaining()
		if err != nil {
			return fmt.Errorf("stopped waiting, and the cluster continues the work: %w", err)
		}
		total = max(total, remaining)
		bar.SetTotal(total, false)
		bar.SetCurrent(total - remaining)
		if remaining == 0 {
			bar.SetTotal(total, true)
			return nil
		}
		select {
		case <-ctx.Done():
		case <-time.After(progressPollInterval):
		}
	}
}
