# Behind nginx, Paho was taken for a web page

**Symptom.** Paho for Python got 403 over WebSocket through nginx with its usual settings.

**Found by** a model tester.

**Cause.** Paho sends an `Origin`. It passed for a library only if that equalled its `Host`, which a proxy changes.

**Fix.** A request also passes if it has none of five headers that browsers add and pages cannot remove. We did not go by the agent alone, since some proxies replace that.

**Cost.** A proxy that strips all five would let any page in.

**Test.** `a_library_gets_in_behind_a_proxy_that_changes_the_host_and_a_page_does_not`.
