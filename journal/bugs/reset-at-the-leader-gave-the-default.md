# A reset at the leader gave the built-in default

**How it showed.** After `ALTER DATABASE ... SET timezone = 'Asia/Tokyo'`, a function that ran `RESET timezone` computed in UTC until its statement ended. So did `set_config` with NULL, and so it was
for start-up options. And `SET SESSION AUTHORIZATION DEFAULT`, which pools send, left a session with its login's privileges and not those of its stored `role`.

**Cause.** Only the gateway knew what the session had begun with. It resets the role along with the authorization, but did so to `none`.

**Fix.** From format 12, the settings carry a hidden copy of each initial value that is not the default. The catalog could not serve, since it lacks the start-up options and may have changed since the login.
To copy a value only once it is changed would cost nothing for most sessions, but each path that changes or restores one would have to keep that up.

**Test.** `stored_settings::every_kind_of_reset_returns_to_what_the_session_began_with`.

**Cost.** Each step carries some 40 bytes more for each such setting, such as `application_name`. Its time was not measured.
