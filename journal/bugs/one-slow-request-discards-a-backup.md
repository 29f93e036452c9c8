# One slow request discarded a backup, and large ones could not be listed

A backup of 400 GB is some 48,000 requests. The S3 client retried each for 10 s but timed it out after 30 s, so a stall was never retried, and ten 503s
took 5 s. Either removed all that had been uploaded. Longer retries in the client would also keep `fleet backups --to` with a wrong endpoint waiting. So the
backup repeats a write itself, for 15 minutes, once its first file has shown that the place is set up. That needs no guess at which errors pass.

A list also listed every backup's files, to check their sizes: 1,372 pages for 28 backups. It now reads each manifest, and takes one page.
Sizes are still checked when a backup is due, before one is removed for it, and by a restore.
