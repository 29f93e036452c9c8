select email from {{ ref('scores') }} where score > 10
