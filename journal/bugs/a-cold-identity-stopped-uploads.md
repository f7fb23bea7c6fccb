# A cold storage class stopped all uploads

**Found by** an independent test of outside services.

**Cause.** Each upload first read the bucket's oldest object, its identity.

**Fix.** Brokers put the number into an object's name too, and ask only whether that exists.

**Test.** The case `backup/oldest-object-is-cold`.
