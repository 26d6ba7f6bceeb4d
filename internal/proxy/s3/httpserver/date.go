package httpserver

import (
	"net/http"
	"sync/atomic"
	"time"
)

// dateLine is the Date header of one second.
type dateLine struct {
	second int64
	text   string
}

var lastDateLine atomic.Pointer[dateLine]

func getDateLine() string {
	now, line := time.Now(), lastDateLine.Load()
	if line == nil || line.second != now.Unix() {
		line = &dateLine{now.Unix(), "Date: " + string(AppendDate(nil, now)) + "\r\n"}
		lastDateLine.Store(line)
	}
	return line.text
}

// AppendDate appends date in http.TimeFormat, several times faster than package time.
func AppendDate(buffer []byte, date time.Time) []byte {
	date = date.UTC()
	year, month, day := date.Date()
	if year < 0 || year > 9999 {
		return date.AppendFormat(buffer, http.TimeFormat)
	}
	hour, minute, second := date.Clock()
	buffer = appendTwoDigits(append(append(buffer, date.Weekday().String()[:3]...), ", "...), day)
	buffer = append(append(append(buffer, ' '), month.String()[:3]...), ' ')
	buffer = appendTwoDigits(appendTwoDigits(buffer, year/100), year%100)
	buffer = appendTwoDigits(append(buffer, ' '), hour)
	buffer = appendTwoDigits(append(buffer, ':'), minute)
	return append(appendTwoDigits(append(buffer, ':'), second), " GMT"...)
}

func appendTwoDigits(buffer []byte, value int) []byte {
	return append(buffer, byte('0'+value/10), byte('0'+value%10))
}
