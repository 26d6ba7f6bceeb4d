package bench

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

const (
	progressInterval = 500 * time.Millisecond
	progressSteps    = 1000
)

// progressWriter prints lines above the progress bar if there is one, whose
// next refresh would otherwise overwrite them. It is safe for concurrent use.
type progressWriter struct {
	mutex  sync.Mutex
	output io.Writer
}

func (w *progressWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.output.Write(line)
}

func (w *progressWriter) setOutput(output io.Writer) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.output = output
}

// showProgress displays a phase until the returned function is called.
// getFraction returns the completed share of the phase.
func (r *runner) showProgress(label string, getFraction func() float64) (stop func()) {
	file, isFile := r.config.Progress.(*os.File)
	if !isFile || !term.IsTerminal(int(file.Fd())) {
		fmt.Fprintln(&r.progress, label)
		return func() {}
	}
	start, firstIndex, earlierErrors := r.log.Now(), r.log.Len(), r.errors.CountErrors()
	display := mpb.New(mpb.WithOutput(file), mpb.WithWidth(30), mpb.WithRefreshRate(progressInterval))
	bar := display.AddBar(progressSteps, mpb.PrependDecorators(decor.Name(label, decor.WC{W: 42, C: decor.DindentRight})),
		mpb.AppendDecorators(decor.Any(func(decor.Statistics) string {
			rate := float64(r.log.Len()-firstIndex) / (r.log.Now() - start).Seconds()
			return fmt.Sprintf("%.0f/s, %d errors", rate, r.errors.CountErrors()-earlierErrors)
		})))
	r.progress.setOutput(display)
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
		r.progress.setOutput(file)
		close(stopped)
		display.Wait()
	}
}
