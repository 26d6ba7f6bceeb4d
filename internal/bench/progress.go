package bench

import (
	"fmt"
	"os"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

const (
	progressInterval = 500 * time.Millisecond
	progressSteps    = 1000
)

// showProgress displays a phase until the returned function is called.
// getFraction returns the completed share of the phase.
func (r *runner) showProgress(label string, getFraction func() float64) (stop func()) {
	file, isFile := r.config.Progress.(*os.File)
	if !isFile || !term.IsTerminal(int(file.Fd())) {
		fmt.Fprintln(r.config.Progress, label)
		return func() {}
	}
	start, firstIndex, earlierErrors := r.log.Now(), r.log.Len(), r.errors.CountErrors()
	display := mpb.New(mpb.WithOutput(file), mpb.WithWidth(30), mpb.WithRefreshRate(progressInterval))
	bar := display.AddBar(progressSteps, mpb.PrependDecorators(decor.Name(label, decor.WC{W: 42, C: decor.DindentRight})),
		mpb.AppendDecorators(decor.Any(func(decor.Statistics) string {
			rate := float64(r.log.Len()-firstIndex) / (r.log.Now() - start).Seconds()
			return fmt.Sprintf("%.0f/s, %d errors", rate, r.errors.CountErrors()-earlierErrors)
		})))
	stopped := make(chan struct{})
	go func() {
		for {
			select {
			case <-stopped:
				bar.SetCurrent(progressSteps)
				return
			case <-time.After(progressInterval):
				bar.SetCurrent(min(int64(getFraction()*progressSteps), progressSteps-1))
			}
		}
	}()
	return func() {
		close(stopped)
		display.Wait()
	}
}
