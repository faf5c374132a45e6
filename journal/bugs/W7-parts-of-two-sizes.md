# W7: a stream of over 28 GiB had parts of two sizes

## Who found it

Independent testing with other programs and providers, on 5b613b91.

## How it showed

A bucket that wants parts of one size refused the upload at the close, and the file stayed empty.

## Cause

Parts doubled after every 1,800, so that 1 TiB would fit in one upload.

## Fix

All parts have 16 MiB. After 10,000 the stream goes on in another staged object, and the save copies them all into one blob. Their names differ only by zeros before the time, so older collectors understand them.

## Cost

More requests for a very large stream, and less memory. No format changed.

## Test

`TestTheManyPartsOfAStreamHaveOneSize` and `TestAStreamGoesOnWhenItsUploadHasNoPartsLeft`.

## Attacked

The change was read, and a stream of 40 MiB was saved to a bucket. The reproduction of 29 GiB was not repeated.
