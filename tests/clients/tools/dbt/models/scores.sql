{{ config(materialized='table', indexes=[{'columns': ['email'], 'unique': true}]) }}
select email, sum(weight) as score
from {{ ref('customers') }} c join {{ ref('purchases') }} p on p.customer_id = c.id join {{ ref('weights') }} using (status)
group by email
