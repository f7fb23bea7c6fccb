# Leads that nobody has traced

Independent tests and checks saw each of these once or twice, or found it by reading. None has a control or a test.

**Seen**


**By reading**

