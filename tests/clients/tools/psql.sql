-- What psql 18 asks of a server of version 15.
\d
\d customer
\d product
\d purchase
\d visit
\d visit_2027
\d takings
\d invoice_number
\d address
\d purchase_by_customer
\di
\dm
\ds
\dv
\dn
\dP
\dD
\dT status
\dp product
\dRp+
\df credit
\df+ richer_than
\sf stamp
SELECT email FROM customer WHERE id = $1 \parse by_id
\bind_named by_id 2 \g
\close_prepared by_id
SELECT * FROM product \gdesc
\startpipeline
INSERT INTO customer (email) VALUES ($1) \bind cy@example.com \sendpipeline
SELECT count(*) FROM customer \bind \sendpipeline
\endpipeline
\copy (SELECT id, email FROM customer ORDER BY id) TO stdout CSV HEADER

-- These show the server's own things, so they need only succeed.
\o /dev/null
\conninfo
\l
\l+
\d+
\d+ product
\d+ unpaid
\du
\drg
\drds
\dconfig
\dx
\dx+
\dX
\dy
\da
\dA
\dAc
\db
\dc
\dC
\dd
\ddp
\des
\det
\dew
\dF
\dl
\dL
\do
\dO
\dRs
