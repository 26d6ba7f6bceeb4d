package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control/operator"
)

const progressPollInterval = time.Second

// waitWithProgress repeats query until countRemaining returns 0, and fails once waiting cannot help. On a
// terminal it draws a bar whose total is the highest count so far. Interrupting the wait does not stop the
// work in the cluster.
func (s *operatorSession) waitWithProgress(ctx context.Context, label string, query operator.HealthQuery, countRemaining func(*operator.HealthAnswer) int64) (*operator.HealthAnswer, error) {
	query.WithBlockingReason = true
	container := mpb.New(mpb.WithOutput(s.errorOutput), mpb.WithWidth(50))
	defer container.Wait()
	bar := container.AddBar(0, mpb.PrependDecorators(decor.Name(label+" ")),
		mpb.AppendDecorators(decor.CountersNoUnit("%d/%d "), decor.Elapsed(decor.ET_STYLE_GO)))
	defer bar.Abort(false)
	for total := int64(0); ; {
		answer, err := s.QueryHealth(ctx, s.credentials, query)
		if err != nil {
			return nil, fmt.Errorf("stopped waiting, and the cluster continues the work: %w", err)
		}
		remaining := countRemaining(answer)
		total = max(total, remaining)
		bar.SetTotal(total, false)
		bar.SetCurrent(total - remaining)
		if remaining == 0 {
			bar.SetTotal(total, true)
			return answer, nil
		}
		if answer.BlockingReason != "" {
			return nil, errors.New(answer.BlockingReason)
		}
		interruptible.Sleep(ctx, progressPollInterval)
	}
}
