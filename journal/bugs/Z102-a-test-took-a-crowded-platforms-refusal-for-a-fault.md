# A test took a crowded platform's refusal for a fault

Status: fixed, in the test
Found by: one run of the cluster suite on a busy machine

**How it showed.** `half_sent_requests_cost_a_platform_little_and_keep_no_launch_out` got `BrokenPipe` while it sent one of its 500 half requests.

**Cause.** A platform with no room cuts the oldest request, and refuses the new one if the old one's thread has not ended within 50 ms. That is its design, and a real host then asks again.
The test assumed that the thread always gets a core in that time.

**Fix.** A refused connection does not count among the 500. So the platform is still sent 300 MiB, and the test asserts what it did before.
