# The guide's load balancer dropped a busy owner

Status: fixed in the guide
Found by: a SQLAlchemy service on three copies behind HAProxy. It was never released.

**How it showed.** An `INSERT` of 100 MB, or two stores that stood still for a second, made HAProxy mark the owner down and reset all its clients. Their writes were in doubt. None was lost.

**Cause.** With no `timeout check`, HAProxy gives a health check only its interval, which was 250 ms. The check asks for a quote, and a quote is a read, which waits for every earlier write.

**Fix.** The guide sets `timeout check 3s`, and says what that costs. With it, migrations and a `VACUUM` of 1 GB kept their connections at a `--timeout` of 5 s. At one of 30 s, a `VACUUM` still lost its own.

A quote could instead rest on a check of the owner, which passes writes. That was not done, since anybody may ask for a quote, and checks share no request.
