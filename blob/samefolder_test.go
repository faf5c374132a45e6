package blob

import (
	"os"
	"testing"
	"testing/synctest"
)

func TestAHungShareIsNotKnownToBeTheClustersStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := make(chan struct{})
		defer close(back)
		hung := func(path string) (os.FileInfo, error) {
			<-back
			return os.Stat(path)
		}
		if isSameFolder(".", "./", hung) || !isSameFolder(".", "./", os.Stat) {
			t.Error("only an answer can show that two paths lead to one folder")
		}
	})
}
