# To a test, every object of the bucket looked deleted

**Found by** the promise check, which wanted to take a pack out of the bucket and found none.

**Symptom.** `archive/retention-empties-the-bucket` waits until an object is gone. It could not fail for that.

**Cause.** `Bucket.has` asked the S3 server's own interface without the prefix `/buckets`, so the answer was always 404.

**Fix.** It asks under the right path. The product was right: the case still passes.

**Test.** The case now first requires that the cluster's folder is found in the same way.
