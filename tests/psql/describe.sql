\d
\dt
\dt *.event
\di
\ds
\dv
\dn
\d customer
\d+ customer
\d purchase
\d+ purchase
\d audit.event
\d spending
\d ticket
\d purchase_id_seq
\d by_email
\d purchase_pkey
\d purchase_customer_id_due_price_idx
\dd
\df
\dT
\dD
\dm
\dp
\dy
\dRp
\dX
\sv no_such_view
\d no_such_table

\d review
\d moods
\dT+
\d visit
\d+ visit
\d+ visit_2024
\d visit_2024_1
\d audit.visit_late
\d click
\d+ click_known
\d visit_pkey
\d visit_old_pkey
\dPn
select id, nothing_like_it from customer;
\copy review (mood, earlier, origin) from stdin csv
glad,"{sad,it's fine}",::1
\.
\copy review to stdout
